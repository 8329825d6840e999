package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Suppliers;
import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.catalog.Scope;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The key space: a string {@code trimfan:SCOPE:ID} per row, and a hash of layouts by hexadecimal ID. Every key of a
 * cluster belongs to a hash slot, so a shard keeps its own keys in one of its slots, the anchor slot.
 */
public final class ValkeyKeys {
    static final int NO_SLOT = -1;

    private static final String PREFIX = "trimfan:";

    /** Odd, and the slot count over the golden ratio, so its multiples visit every slot and spread evenly. */
    private static final int ANCHOR_STRIDE = 10_125;

    private static final Supplier<int[]> TAG_NUMBERS_BY_SLOT = Suppliers.memoize(ValkeyKeys::findTagNumbers);

    private ValkeyKeys() {}

    static String getRowPrefix(Scope scope) {
        return scope == Scope.USER ? PREFIX + "user:" : PREFIX + "candidate:";
    }

    static byte[] encodeRowKey(Scope scope, long id) {
        return (getRowPrefix(scope) + id).getBytes(US_ASCII);
    }

    public static int getSlot(Scope scope, long id) {
        return SlotHash.getSlot(encodeRowKey(scope, id));
    }

    public static long decodeRowKey(Scope scope, byte[] key) {
        return Long.parseLong(
                new String(key, US_ASCII).substring(getRowPrefix(scope).length()));
    }

    /** Returns the first owned slot in a fixed, scattered order, which moving a range of slots rarely changes. */
    static int selectAnchorSlot(IntPredicate isOwned) {
        return streamAnchorCandidates().filter(isOwned).findFirst().orElse(NO_SLOT);
    }

    /** Returns the slots whose arrival or departure would change a shard's {@code anchorSlot}. */
    static BitSet getSlotsUpToAnchor(int anchorSlot) {
        BitSet slots = new BitSet();
        if (anchorSlot != NO_SLOT) {
            streamAnchorCandidates().takeWhile(slot -> slot != anchorSlot).forEach(slots::set);
            slots.set(anchorSlot);
        }
        return slots;
    }

    private static IntStream streamAnchorCandidates() {
        return IntStream.rangeClosed(1, SlotHash.SLOT_COUNT).map(index -> index * ANCHOR_STRIDE % SlotHash.SLOT_COUNT);
    }

    /** Returns the text, in braces, that assigns a key to {@code slot}. */
    public static String getHashTag(int slot) {
        return "{" + TAG_NUMBERS_BY_SLOT.get()[slot] + "}";
    }

    /** Returns the lowest number that hashes to each slot. */
    private static int[] findTagNumbers() {
        int[] numbers = new int[SlotHash.SLOT_COUNT];
        BitSet foundSlots = new BitSet();
        for (int number = 0, foundCount = 0; foundCount < numbers.length; number++) {
            int slot = SlotHash.getSlot(Integer.toString(number));
            if (!foundSlots.get(slot)) {
                foundSlots.set(slot);
                numbers[slot] = number;
                foundCount++;
            }
        }
        return numbers;
    }

    /** Returns the key that stops the writes of {@code slot} while it moves. */
    static byte[] encodeFenceKey(int slot) {
        return encodeShardKey("fence", slot);
    }

    static byte[] encodeHistoryKey(int anchorSlot) {
        return encodeShardKey("history", anchorSlot);
    }

    static byte[] encodeLogKey(int anchorSlot) {
        return encodeShardKey("changes", anchorSlot);
    }

    static byte[] encodeWitnessKey(int anchorSlot) {
        return encodeShardKey("witness", anchorSlot);
    }

    static byte[] encodeLayoutsKey() {
        return (PREFIX + "layouts").getBytes(US_ASCII);
    }

    /** Returns the key of a shard's copy of the layouts. */
    static byte[] encodeLayoutsKey(int anchorSlot) {
        return encodeShardKey("layouts", anchorSlot);
    }

    private static byte[] encodeShardKey(String name, int anchorSlot) {
        return (PREFIX + name + ":v1:" + getHashTag(anchorSlot)).getBytes(US_ASCII);
    }

    static byte[] encodeLayoutField(long layoutId) {
        return HexFormat.of().toHexDigits(layoutId).getBytes(US_ASCII);
    }

    static long decodeLayoutField(byte[] field) {
        return HexFormat.fromHexDigitsToLong(new String(field, US_ASCII));
    }
}
