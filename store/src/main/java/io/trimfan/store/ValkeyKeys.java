package io.trimfan.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.catalog.Scope;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;

/** The key space: a string {@code trimfan:SCOPE:ID} per row, and one hash of layouts by hexadecimal ID. */
final class ValkeyKeys {
    private static final String PREFIX = "trimfan:";

    private ValkeyKeys() {}

    static String getRowPrefix(Scope scope) {
        return scope == Scope.USER ? PREFIX + "user:" : PREFIX + "candidate:";
    }

    static byte[] encodeRowKey(Scope scope, long id) {
        return (getRowPrefix(scope) + id).getBytes(US_ASCII);
    }

    static int getSlot(Scope scope, long id) {
        return SlotHash.getSlot(encodeRowKey(scope, id));
    }

    /** Returns the hash slots that a commit of {@code changes} may write to. */
    static BitSet getSlots(List<RowChange> changes) {
        BitSet slots = new BitSet();
        slots.set(SlotHash.getSlot(encodeLayoutsKey()));
        changes.forEach(change -> slots.set(getSlot(change.scope(), change.id())));
        return slots;
    }

    static long decodeRowKey(Scope scope, byte[] key) {
        return Long.parseLong(
                new String(key, US_ASCII).substring(getRowPrefix(scope).length()));
    }

    static byte[] encodeLayoutsKey() {
        return (PREFIX + "layouts").getBytes(US_ASCII);
    }

    static byte[] encodeLayoutField(long layoutId) {
        return HexFormat.of().toHexDigits(layoutId).getBytes(US_ASCII);
    }

    static long decodeLayoutField(byte[] field) {
        return HexFormat.fromHexDigitsToLong(new String(field, US_ASCII));
    }
}
