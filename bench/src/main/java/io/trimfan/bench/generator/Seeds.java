package io.trimfan.bench.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.SplittableRandom;

/** Derives independent pseudo-random streams from one seed, so that any value can be recomputed in isolation. */
public final class Seeds {
    private Seeds() {}

    /** Returns output {@code index} of the SplitMix64 sequence that starts at {@code seed}. */
    public static long deriveSeed(long seed, long index) {
        long bits = seed + index * 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }

    public static long deriveSeed(long seed, String purpose) {
        return deriveSeed(
                seed, Hashing.farmHashFingerprint64().hashString(purpose, UTF_8).asLong());
    }

    public static SplittableRandom createRandom(long seed, String purpose, long index) {
        return new SplittableRandom(deriveSeed(deriveSeed(seed, purpose), index));
    }
}
