package io.trimfan.core.deployment;

import static com.google.common.base.Strings.nullToEmpty;
import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A version on trial, on some of a model's leaves or for some of its users.
 *
 * @param percent the requested share of users or of leaves; at 100 it also covers leaves that register later
 * @param leafIds the leaves whose active version is the canary: none unless {@code mode} is {@code LEAVES}
 * @param startTime when the version began in this mode; null in a record of version 1
 */
public record Canary(
        String version,
        double percent,
        List<String> leafIds,
        Mode mode,
        @Nullable Instant startTime) {
    /** What selects the canary's traffic. */
    public enum Mode {
        /** Some leaves score every request with the canary. */
        LEAVES,
        /** Every leaf holds both versions, and a root selects one by the user's ID. */
        USERS,
        /** Like {@code USERS}, but the selected users get the stable version's scores, and the canary's are only compared. */
        SHADOW;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Canary {
        if (!(percent > 0 && percent <= 100)) {
            throw invalidArgument("percent=%s must be above 0 and at most 100", percent);
        }
        leafIds = leafIds.stream().sorted().toList();
        // A record of version 1 has no mode.
        mode = requireNonNullElse(mode, Mode.LEAVES);
    }

    public Canary(String version, double percent, List<String> leafIds) {
        this(version, percent, leafIds, Mode.LEAVES, null);
    }

    public static Canary selectUsers(String version, double percent, Mode mode) {
        return new Canary(version, percent, List.of(), mode, null);
    }

    /** Returns the hash that assigns a user. It must be the same in every release, since roots of two releases run together. */
    public static long hashUser(String model, long userId) {
        return Longs.fromByteArray(
                Hashing.sha256().hashString(model + ":" + userId, UTF_8).asBytes());
    }

    public static Canary selectLeaves(String version, double percent, List<LeafEndpoint> leaves) {
        return selectLeaves(version, percent, leaves, (_, _) -> 0);
    }

    /**
     * Selects {@code percent} of {@code leaves}, and at least one. No partition gets a second canary leaf before every
     * partition has one, which leaves each a stable replica for as long as possible. Among the leaves that {@code preference}
     * ranks first, it takes one in the zone with the fewest so far, since roots prefer their own zone.
     */
    public static Canary selectLeaves(
            String version, double percent, List<LeafEndpoint> leaves, Comparator<LeafEndpoint> preference) {
        Multiset<String> partitions = HashMultiset.create();
        Multiset<String> zones = HashMultiset.create();
        Multiset<String> partitionZones = HashMultiset.create();
        Comparator<LeafEndpoint> order = Comparator.comparingInt(
                        (LeafEndpoint leaf) -> partitions.count(leaf.partition()))
                .thenComparing(preference)
                .thenComparingInt(leaf -> partitionZones.count(leaf.partition() + "@" + leaf.zone()))
                .thenComparingInt(leaf -> zones.count(nullToEmpty(leaf.zone())));
        List<LeafEndpoint> remaining = new ArrayList<>(leaves);
        List<String> leafIds = new ArrayList<>();
        while (!remaining.isEmpty() && leafIds.size() < Math.max(1, Math.round(leaves.size() * percent / 100))) {
            LeafEndpoint leaf = Collections.min(remaining, order);
            remaining.remove(leaf);
            leafIds.add(leaf.leafId());
            partitions.add(leaf.partition());
            partitionZones.add(leaf.partition() + "@" + leaf.zone());
            zones.add(nullToEmpty(leaf.zone()));
        }
        return new Canary(version, percent, leafIds);
    }

    public boolean includesLeaf(String leafId) {
        return !selectsUsers() && (percent == 100 || leafIds.contains(leafId));
    }

    /** Whether the leaf should have the canary loaded. */
    public boolean isHeldByLeaf(String leafId) {
        return selectsUsers() || includesLeaf(leafId);
    }

    /** Whether the share covers the user with {@code userHash}, from {@link #hashUser}. A larger share does too. */
    public boolean includesUser(long userHash) {
        return selectsUsers() && (userHash >>> 11) * 0x1p-53 < percent / 100;
    }

    public boolean selectsUsers() {
        return mode != Mode.LEAVES;
    }

    /** Whether {@code other} is this canary, possibly with another share. */
    public boolean isSameTrial(@Nullable Canary other) {
        return other != null
                && version.equals(other.version)
                && mode == other.mode
                && Objects.equals(startTime, other.startTime);
    }

    Canary withStartTime(@Nullable Instant newStartTime) {
        return new Canary(version, percent, leafIds, mode, newStartTime);
    }
}
