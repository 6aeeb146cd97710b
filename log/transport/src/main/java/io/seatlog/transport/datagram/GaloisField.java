package io.seatlog.transport.datagram;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Arithmetic in GF(256) with the polynomial 0x11d. A symbol is a vector of bytes, implicitly padded with zeros. */
final class GaloisField {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int[] POWERS = new int[255];
    private static final int[] LOGARITHMS = new int[256];

    /** Part of the wire format: a repair symbol's coefficients are a slice of this table. */
    private static final int[] COEFFICIENTS = new int[65_521 + Datagram.MAX_COVERED_COUNT + 1];

    static {
        int value = 1;
        for (int exponent = 0; exponent < POWERS.length; exponent++) {
            POWERS[exponent] = value;
            LOGARITHMS[value] = exponent;
            value = (value << 1) ^ (value >= 0x80 ? 0x11d : 0);
        }
        SplittableRandom random = new SplittableRandom(1);
        Arrays.setAll(COEFFICIENTS, _ -> 1 + (int) Long.remainderUnsigned(random.nextLong(), 255));
    }

    private GaloisField() {}

    /** Returns {@code count} pseudo-random coefficients, none of them 0, that depend only on {@code seed}. */
    static int[] getCoefficients(long seed, int count) {
        int offset = Math.floorMod(seed, COEFFICIENTS.length - Datagram.MAX_COVERED_COUNT - 1);
        return Arrays.copyOfRange(COEFFICIENTS, offset, offset + count);
    }

    static int multiply(int left, int right) {
        return left == 0 || right == 0 ? 0 : POWERS[(LOGARITHMS[left] + LOGARITHMS[right]) % 255];
    }

    static int invert(int value) {
        return POWERS[(255 - LOGARITHMS[value]) % 255];
    }

    /**
     * Returns the sum of {@code coefficients[i] * symbols[i]}. Horner's rule over the coefficients' bits leaves only
     * XOR loops, which the compiler vectorizes; a table lookup for each byte would not be.
     */
    static byte[] combineSymbols(int[] coefficients, byte[][] symbols) {
        int length = 0;
        for (byte[] symbol : symbols) {
            length = Math.max(length, symbol.length);
        }
        byte[] sum = new byte[length];
        byte[][] group = new byte[4][];
        for (int bit = 0x80; bit != 0; bit >>= 1) {
            doubleSymbol(sum);
            int groupSize = 0;
            for (int index = 0; index < symbols.length; index++) {
                if ((coefficients[index] & bit) == 0) {
                    continue;
                }
                if (symbols[index].length < length) {
                    addSymbol(sum, symbols[index]);
                    continue;
                }
                group[groupSize++] = symbols[index];
                if (groupSize == group.length) {
                    addFourSymbols(sum, group[0], group[1], group[2], group[3]);
                    groupSize = 0;
                }
            }
            while (groupSize > 0) {
                addSymbol(sum, group[--groupSize]);
            }
        }
        return sum;
    }

    private static void doubleSymbol(byte[] symbol) {
        for (int index = 0; index < symbol.length; index++) {
            symbol[index] = (byte) ((symbol[index] << 1) ^ ((symbol[index] >> 7) & 0x1d));
        }
    }

    /** Works on longs, because a vectorized loop over bytes spends most of its time in its scalar head and tail. */
    private static void addSymbol(byte[] sum, byte[] symbol) {
        int alignedLength = symbol.length & -Long.BYTES;
        for (int index = 0; index < alignedLength; index += Long.BYTES) {
            LONG_VIEW.set(sum, index, getLong(sum, index) ^ getLong(symbol, index));
        }
        for (int index = alignedLength; index < symbol.length; index++) {
            sum[index] ^= symbol[index];
        }
    }

    /** All arrays have the same length. */
    private static void addFourSymbols(byte[] sum, byte[] first, byte[] second, byte[] third, byte[] fourth) {
        int alignedLength = sum.length & -Long.BYTES;
        for (int index = 0; index < alignedLength; index += Long.BYTES) {
            LONG_VIEW.set(
                    sum,
                    index,
                    getLong(sum, index)
                            ^ getLong(first, index)
                            ^ getLong(second, index)
                            ^ getLong(third, index)
                            ^ getLong(fourth, index));
        }
        for (int index = alignedLength; index < sum.length; index++) {
            sum[index] ^= (byte) (first[index] ^ second[index] ^ third[index] ^ fourth[index]);
        }
    }

    private static long getLong(byte[] symbol, int index) {
        return (long) LONG_VIEW.get(symbol, index);
    }
}
