package io.trimfan.cli.features;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import io.trimfan.cli.OutputOption;
import io.trimfan.store.FeatureStore;
import java.util.Arrays;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code trimfan features delete}. */
@Command(name = "delete", description = "Delete every group of some entities. Roots stop using them within 30 s.")
final class DeleteCommand implements Runnable {
    private record Result(int deletedCount, int notFoundCount) {}

    @Parameters(arity = "1..*", paramLabel = "ID", description = "The entity IDs.")
    private long[] ids;

    @Mixin
    private StoreOptions target;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        long[] distinctIds = Arrays.stream(ids).distinct().toArray();
        try (FeatureStore store = target.openStore()) {
            int deletedCount = awaitResult(store.deleteEntities(target.getScope(), distinctIds));
            Result result = new Result(deletedCount, distinctIds.length - deletedCount);
            output.printResult(
                    result,
                    () -> output.printLine(
                            "Deleted %d %s rows; %d did not exist.",
                            result.deletedCount(), target.getScope(), result.notFoundCount()));
        }
    }
}
