package io.trimfan.microbench.store;

import static io.trimfan.core.feature.Scope.CANDIDATE;

import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Writes single rows of the main benchmark to a scratch store at a fixed rate. If a node fails meanwhile, the greatest
 * latency is how long writes stalled. Arguments: {@code URI WRITES_PER_SECOND SECONDS RUN_COUNT [SERVER_PID...]}.
 */
public final class WriteMeasurement {
    private WriteMeasurement() {}

    public static void main(String[] arguments) {
        List<ProcessHandle> servers = OpenLoop.findProcesses(List.of(arguments).subList(4, arguments.length));
        LongFunction<EntityWrite> writeFactory = StoreMeasurement.createWriteFactory();
        try (FeatureStore store = FeatureStore.open(arguments[0])) {
            for (int run = 0; run < Integer.parseInt(arguments[3]); run++) {
                System.out.println(OpenLoop.runOperations(
                        Integer.parseInt(arguments[1]),
                        Integer.parseInt(arguments[2]),
                        servers,
                        random -> store.writeRows(
                                CANDIDATE, List.of(writeFactory.apply(random.nextLong(StoreMeasurement.ROW_COUNT))))));
            }
        }
    }
}
