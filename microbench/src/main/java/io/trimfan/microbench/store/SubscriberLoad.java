package io.trimfan.microbench.store;

import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.feed.ChangeListener;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Follows a store's change feed as many roots would, and prints what arrives each second. Arguments: {@code URI
 * SUBSCRIBER_COUNT SECONDS [CREDENTIALS_FILE]}.
 *
 * <p>After SIGSTOP for 35 s, the nodes have closed its connections. SIGCONT then makes all subscribers reconnect at once, and
 * read the changes that they missed.
 */
public final class SubscriberLoad implements ChangeListener {
    private final LongAdder changeCount = new LongAdder();
    private final LongAdder proofCount = new LongAdder();

    private SubscriberLoad() {}

    public static void main(String[] arguments) throws InterruptedException {
        Credentials credentials = Credentials.load(arguments.length > 3 ? Path.of(arguments[3]) : null);
        SubscriberLoad load = new SubscriberLoad();
        for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
            FeatureStore.open(arguments[0], credentials).subscribe(load);
        }
        for (int second = 0; second < Integer.parseInt(arguments[2]); second++) {
            Thread.sleep(Duration.ofSeconds(1));
            System.out.printf(
                    "changes=%d proofs=%d%n", load.changeCount.sumThenReset(), load.proofCount.sumThenReset());
        }
        System.exit(0);
    }

    @Override
    public void onChanges(Scope scope, long[] ids) {
        changeCount.add(ids.length);
    }

    @Override
    public void onProof(int shard, long fromNanos, long toNanos) {
        proofCount.increment();
    }
}
