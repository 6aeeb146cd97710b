package io.seatlog.transport.datagram;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.security.GeneralSecurityException;
import java.util.Objects;
import javax.crypto.SecretKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the EVP functions of the system's OpenSSL 3 on the Java arrays. */
@SuppressWarnings("restricted")
final class OpenSslAesGcm implements AesGcm {
    private static final Logger LOG = LoggerFactory.getLogger(OpenSslAesGcm.class);
    private static final int SUCCESS = 1;
    private static final int DECRYPT = 0;
    private static final int ENCRYPT = 1;
    private static final int GET_TAG = 0x10;
    private static final int SET_TAG = 0x11;
    private static final boolean IS_AVAILABLE = probeLibrary();

    /** Its initialization fails without the library. */
    private static final class Library {
        static final SymbolLookup SYMBOLS = SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global());
        static final MethodHandle GET_ALGORITHM = link("EVP_aes_256_gcm", FunctionDescriptor.of(ADDRESS));
        static final MethodHandle NEW_CONTEXT = link("EVP_CIPHER_CTX_new", FunctionDescriptor.of(ADDRESS));
        static final MethodHandle FREE_CONTEXT = link("EVP_CIPHER_CTX_free", FunctionDescriptor.ofVoid(ADDRESS));
        static final MethodHandle CLEAR_ERRORS = link("ERR_clear_error", FunctionDescriptor.ofVoid());
        static final MethodHandle INITIALIZE =
                linkStatusFunction("EVP_CipherInit_ex", ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS, JAVA_INT);
        static final MethodHandle UPDATE =
                linkStatusFunction("EVP_CipherUpdate", ADDRESS, ADDRESS, ADDRESS, ADDRESS, JAVA_INT);
        static final MethodHandle FINISH = linkStatusFunction("EVP_CipherFinal_ex", ADDRESS, ADDRESS, ADDRESS);
        static final MethodHandle CONTROL =
                linkStatusFunction("EVP_CIPHER_CTX_ctrl", ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);

        /** Loads OpenSSL's provider, which takes too long for a critical call. */
        static final MethodHandle SELECT_ALGORITHM = link(
                "EVP_CipherInit", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS, JAVA_INT));

        /** A critical function may access Java arrays, and delays safepoints until it returns. */
        private static MethodHandle linkStatusFunction(String name, MemoryLayout... parameters) {
            return link(name, FunctionDescriptor.of(JAVA_INT, parameters), Linker.Option.critical(true));
        }

        private static MethodHandle link(String name, FunctionDescriptor descriptor, Linker.Option... options) {
            return Linker.nativeLinker().downcallHandle(SYMBOLS.findOrThrow(name), descriptor, options);
        }
    }

    private final MemorySegment context;
    private final MemorySegment nonce;
    private final MemorySegment header;
    private final MemorySegment plaintext;
    private final MemorySegment ciphertext;
    private final MemorySegment outputLength = MemorySegment.ofArray(new int[1]);

    OpenSslAesGcm(byte[] nonce, byte[] plaintext, byte[] ciphertext) {
        this.nonce = MemorySegment.ofArray(nonce).asSlice(0, NONCE_BYTES);
        header = MemorySegment.ofArray(plaintext);
        this.plaintext = header.asSlice(HEADER_BYTES);
        this.ciphertext = MemorySegment.ofArray(ciphertext).asSlice(HEADER_BYTES);
        try {
            var pointer = (MemorySegment) Library.NEW_CONTEXT.invokeExact();
            checkStatus(pointer.equals(NULL) ? 0 : SUCCESS);
            context = pointer.reinterpret(Arena.ofAuto(), OpenSslAesGcm::freeContext);
            var algorithm = (MemorySegment) Library.GET_ALGORITHM.invokeExact();
            checkStatus((int) Library.SELECT_ALGORITHM.invokeExact(context, algorithm, NULL, NULL, ENCRYPT));
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot create an AES-GCM context of OpenSSL", cause);
        }
    }

    static boolean isAvailable() {
        return IS_AVAILABLE;
    }

    private static boolean probeLibrary() {
        try {
            var _ = new OpenSslAesGcm(new byte[NONCE_BYTES], new byte[HEADER_BYTES], new byte[HEADER_BYTES]);
            return true;
        } catch (IllegalStateException exception) {
            LOG.debug("The JDK encrypts the datagrams, since OpenSSL 3 is not available", exception);
            return false;
        }
    }

    private static void freeContext(MemorySegment context) {
        try {
            Library.FREE_CONTEXT.invokeExact(context);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot free an AES-GCM context of OpenSSL", cause);
        }
    }

    @Override
    public void setKey(SecretKey key) throws GeneralSecurityException {
        byte[] keyBytes = key.getEncoded();
        if (keyBytes.length != KEY_BYTES) {
            throw new GeneralSecurityException("key has " + keyBytes.length + " bytes, expected " + KEY_BYTES);
        }
        try {
            checkStatus((int) Library.INITIALIZE.invokeExact(
                    context, NULL, NULL, MemorySegment.ofArray(keyBytes), NULL, ENCRYPT));
        } catch (Throwable cause) {
            throw new GeneralSecurityException(cause);
        }
    }

    @Override
    public void encryptBytes(int byteCount) throws GeneralSecurityException {
        try {
            transformBytes(ENCRYPT, plaintext, ciphertext, byteCount);
            checkStatus((int) Library.FINISH.invokeExact(context, ciphertext, outputLength));
            checkStatus((int) Library.CONTROL.invokeExact(context, GET_TAG, TAG_BYTES, getTag(byteCount)));
        } catch (Throwable cause) {
            throw new GeneralSecurityException(cause);
        }
    }

    @Override
    public boolean decryptBytes(int byteCount) throws GeneralSecurityException {
        try {
            transformBytes(DECRYPT, ciphertext, plaintext, byteCount);
            checkStatus((int) Library.CONTROL.invokeExact(context, SET_TAG, TAG_BYTES, getTag(byteCount)));
            if ((int) Library.FINISH.invokeExact(context, plaintext, outputLength) == SUCCESS) {
                return true;
            }
            Library.CLEAR_ERRORS.invokeExact();
            return false;
        } catch (Throwable cause) {
            throw new GeneralSecurityException(cause);
        }
    }

    private MemorySegment getTag(int byteCount) {
        return ciphertext.asSlice(byteCount, TAG_BYTES);
    }

    private void transformBytes(int mode, MemorySegment input, MemorySegment output, int byteCount) throws Throwable {
        // OpenSSL does not know the lengths of the arrays.
        Objects.checkFromIndexSize(0, byteCount, Math.min(input.byteSize(), output.byteSize()));
        checkStatus((int) Library.INITIALIZE.invokeExact(context, NULL, NULL, NULL, nonce, mode));
        checkStatus((int) Library.UPDATE.invokeExact(context, NULL, outputLength, header, HEADER_BYTES));
        checkStatus((int) Library.UPDATE.invokeExact(context, output, outputLength, input, byteCount));
    }

    private static void checkStatus(int status) {
        if (status != SUCCESS) {
            throw new IllegalStateException("OpenSSL returned the status " + status + ", expected " + SUCCESS);
        }
    }
}
