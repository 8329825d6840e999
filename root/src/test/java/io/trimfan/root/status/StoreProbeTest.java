package io.trimfan.root.status;

import static io.trimfan.root.status.ClusterReport.Shard.CURRENT;
import static io.trimfan.root.status.ClusterReport.Shard.UNPROVEN;
import static io.trimfan.root.status.ClusterReport.Shard.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.root.status.ClusterReport.Shard;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoreProbeTest {
    private final List<Integer> readShards = new ArrayList<>();
    private Supplier<CompletableFuture<?>> answer = () -> CompletableFuture.completedFuture(null);
    private final StoreProbe probe = new StoreProbe(3, key -> {
        readShards.add(key.computeShard(3));
        return answer.get();
    });

    @Test
    void onlyAShardWithoutProofsIsRead() {
        assertThat(checkShard2(true, 4)).containsExactly(CURRENT, CURRENT, UNPROVEN, UNPROVEN);
        assertThat(readShards).containsExactly(2, 2, 2, 2);
        assertThat(probe.checkShards(true, _ -> true)).containsOnly(CURRENT);
    }

    @Test
    void storeWithoutAChangeFeedIsJudgedByItsReads() {
        assertThat(checkShard2(false, 5)).containsOnly(CURRENT);

        answer = () -> CompletableFuture.failedFuture(new IOException("refused"));
        assertThat(checkShard2(false, 4)).containsExactly(CURRENT, CURRENT, CURRENT, UNREACHABLE);

        answer = () -> CompletableFuture.completedFuture(null);
        assertThat(checkShard2(false, 2)).containsExactly(UNREACHABLE, CURRENT);
    }

    @Test
    void silentShardIsUnreachableAndGetsOneRead() {
        answer = CompletableFuture::new;

        assertThat(checkShard2(true, 4)).containsExactly(CURRENT, CURRENT, UNREACHABLE, UNREACHABLE);
        assertThat(readShards).containsExactly(2);
    }

    /** Returns the state of shard 2, which alone has no proof, at each tick. */
    private List<Shard> checkShard2(boolean hasChangeFeed, int tickCount) {
        return Stream.generate(() ->
                        probe.checkShards(hasChangeFeed, shard -> shard != 2).get(2))
                .limit(tickCount)
                .toList();
    }
}
