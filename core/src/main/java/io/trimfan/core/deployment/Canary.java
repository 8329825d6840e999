package io.trimfan.core.deployment;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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

    /**
     * Selects {@code percent} of {@code leaves}, and at least one. No partition gets a second canary leaf before every
     * partition has one, which leaves each a stable replica for as long as possible.
     *
     * @param leaves the model's leaves, most preferred first
     */
    public static Canary selectLeaves(String version, double percent, List<LeafEndpoint> leaves) {
        Map<String, Integer> countByPartition = new HashMap<>();
        Map<String, Integer> rankInPartition = new HashMap<>();
        for (LeafEndpoint leaf : leaves) {
            rankInPartition.put(leaf.leafId(), countByPartition.merge(leaf.partition(), 1, Integer::sum));
        }
        List<String> leafIds = leaves.stream()
                .map(LeafEndpoint::leafId)
                .sorted(Comparator.comparingInt(leafId -> rankInPartition.getOrDefault(leafId, 0)))
                .limit(Math.max(1, Math.round(leaves.size() * percent / 100)))
                .toList();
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
