package io.seatlog.transport.datagram;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Solves for missing source symbols by Gaussian elimination, one equation at a time. */
final class RepairDecoder {
    /** More than the code can repair. Beyond it all equations are dropped, and retransmission fills the gaps. */
    private static final int MAX_UNKNOWNS = 128;

    /** In reduced row echelon form: an equation's first unknown has coefficient 1 and occurs in no other. */
    private final List<Equation> equations = new ArrayList<>();

    /** States that the sum of {@code terms} (coefficient by sequence number) is {@code symbol}. */
    private static final class Equation {
        final TreeMap<Long, Integer> terms;
        byte[] symbol;

        Equation(Map<Long, Integer> terms, byte[] symbol) {
            this.terms = new TreeMap<>(terms);
            this.symbol = symbol;
        }

        void eliminatePivot(Equation other) {
            Integer factor = terms.get(other.terms.firstKey());
            if (factor != null) {
                other.terms.forEach((sequence, coefficient) -> terms.merge(
                        sequence,
                        GaloisField.multiply(factor, coefficient),
                        (left, right) -> left.equals(right) ? null : left ^ right));
                symbol = GaloisField.combineSymbols(new int[] {1, factor}, new byte[][] {symbol, other.symbol});
            }
        }

        void normalizePivot() {
            int factor = GaloisField.invert(terms.firstEntry().getValue());
            terms.replaceAll((_, coefficient) -> GaloisField.multiply(factor, coefficient));
            symbol = GaloisField.combineSymbols(new int[] {factor}, new byte[][] {symbol});
        }
    }

    boolean hasUnknown(long sequence) {
        for (Equation equation : equations) {
            if (equation.terms.containsKey(sequence)) {
                return true;
            }
        }
        return false;
    }

    void dropEquationsBefore(long sequence) {
        equations.removeIf(equation -> equation.terms.firstKey() < sequence);
    }

    /** Adds an equation whose {@code terms} are all missing symbols, and returns those that are now determined. */
    Map<Long, byte[]> addEquation(Map<Long, Integer> terms, byte[] symbol) {
        Equation added = new Equation(terms, symbol);
        equations.forEach(added::eliminatePivot);
        if (added.terms.isEmpty()) {
            return Map.of();
        }
        if (added.terms.size() + equations.size() > MAX_UNKNOWNS) {
            equations.clear();
            return Map.of();
        }
        added.normalizePivot();
        equations.forEach(equation -> equation.eliminatePivot(added));
        equations.add(added);
        Map<Long, byte[]> solved = new HashMap<>();
        for (Equation equation : equations) {
            if (equation.terms.size() == 1) {
                solved.put(equation.terms.firstKey(), equation.symbol);
            }
        }
        equations.removeIf(equation -> equation.terms.size() == 1);
        return solved;
    }
}
