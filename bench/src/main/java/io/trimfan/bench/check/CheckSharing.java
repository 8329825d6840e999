package io.trimfan.bench.check;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.trimfan.bench.driver.ExchangeLog;
import io.trimfan.bench.group.GroupClient;
import io.trimfan.bench.group.GroupServer;
import io.trimfan.bench.history.Trial;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Lets machines that are idle after the traffic check batches of a driver's log. */
public final class CheckSharing implements AutoCloseable {
    private static final String TRIAL_PATH = "/trial";
    private static final String BATCH_PATH = "/batch";

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Work(byte[] trialJson, CheckQueue queue) {}

    private record CheckedBatch(int index, Tally tally) {}

    private final GroupServer server;
    private final CompletableFuture<Work> work = new CompletableFuture<>();

    public CheckSharing(HostAndPort address, Credentials credentials) throws IOException {
        server = new GroupServer(address, credentials);
        server.addHandler(TRIAL_PATH, _ -> work.join().trialJson());
        server.addHandler(BATCH_PATH, this::exchangeBatch);
        server.start();
    }

    public void shareQueue(Trial trial, CheckQueue queue) {
        work.complete(new Work(Json.toBytes(trial), queue));
    }

    int getPort() {
        return server.getPort();
    }

    /** Takes a checker's previous batch, if any. Returns the next one's index and exchanges, or -1 and none. */
    private byte[] exchangeBatch(byte[] request) {
        CheckQueue queue = work.join().queue();
        if (request.length > 0) {
            CheckedBatch checked = Json.parse(request, CheckedBatch.class, "a checker's result");
            queue.completeBatch(checked.index(), checked.tally());
        }
        CheckQueue.Batch batch = queue.takeRemoteBatch();
        return batch == null
                ? Ints.toByteArray(-1)
                : Bytes.concat(Ints.toByteArray(batch.index()), ExchangeLog.encodeExchanges(batch.exchanges()));
    }

    /** Waits for the traffic of the driver at {@code address} to end, and returns the number of requests checked here. */
    public static long checkRemoteLog(HostAndPort address, Credentials credentials) {
        LongAdder checkedCount = new LongAdder();
        try (GroupClient driver = new GroupClient(address, credentials)) {
            Checker checker = new Checker(driver.fetchJsonWhenListening(TRIAL_PATH, Trial.class));
            Checker.runOnAllCores(() -> {
                byte[] batch = requestBatch(driver, new byte[0]);
                for (int index = Ints.fromByteArray(batch); index >= 0; index = Ints.fromByteArray(batch)) {
                    Tally tally = checker.checkExchanges(ExchangeLog.decodeExchanges(batch, Integer.BYTES));
                    checkedCount.add(tally.outcomes().size());
                    batch = requestBatch(driver, Json.toBytes(new CheckedBatch(index, tally)));
                }
                return null;
            });
        }
        return checkedCount.sum();
    }

    private static byte[] requestBatch(GroupClient driver, byte[] result) {
        try {
            return driver.sendRequest(BATCH_PATH, result);
        } catch (TrimfanException e) {
            if (e.getCode() != TrimfanException.Code.UNAVAILABLE) {
                throw e;
            }
            // The driver has checked the remaining batches itself, and exited.
            return Ints.toByteArray(-1);
        }
    }

    @Override
    public void close() {
        work.cancel(false);
        server.close();
    }
}
