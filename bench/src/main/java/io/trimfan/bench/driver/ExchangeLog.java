package io.trimfan.bench.driver;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.trimfan.bench.history.BenchClock;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The file through which a driver passes its exchanges to the checker. A thread of its own does the writing. */
public final class ExchangeLog implements AutoCloseable {
    private static final int FORMAT_VERSION = 2;
    private static final int BUFFER_SIZE = 1 << 18;
    private static final int MAX_QUEUED_BYTES = 256 << 20;
    private static final int EXCHANGE_OVERHEAD_BYTES = 128;
    private static final double WRITE_INTERVAL_SECONDS = 0.02;

    private final Queue<Exchange> queue = new ConcurrentLinkedQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private final CompletableFuture<?> writer;
    private volatile boolean closed;

    ExchangeLog(Path file) {
        writer = CompletableFuture.runAsync(
                () -> writeExchanges(file),
                Thread.ofPlatform().name("exchange-log").daemon()::start);
    }

    /** Passes every exchange in {@code file} to {@code consumer}, in constant memory. */
    public static void readExchanges(Path file, Consumer<Exchange> consumer) {
        try (InputStream stream = new BufferedInputStream(Files.newInputStream(file), BUFFER_SIZE)) {
            CodedInputStream input = CodedInputStream.newInstance(stream);
            int version = input.readUInt32();
            if (version != FORMAT_VERSION) {
                throw invalidArgument("%s has format version %d, expected %d", file, version, FORMAT_VERSION);
            }
            while (!input.isAtEnd()) {
                consumer.accept(Exchange.readFrom(input));
                input.resetSizeCounter();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Thread-safe. Blocks only if the disk is far behind. {@link #close} reports a failed write. */
    void addExchange(Exchange exchange) {
        while (!freeBytes.tryAcquire(estimateSize(exchange))) {
            if (writer.isDone()) {
                return;
            }
            BenchClock.sleepFor(WRITE_INTERVAL_SECONDS);
        }
        queue.add(exchange);
    }

    private static int estimateSize(Exchange exchange) {
        return Math.min(
                EXCHANGE_OVERHEAD_BYTES + exchange.digest().strippedResponse().size(), MAX_QUEUED_BYTES);
    }

    // Polling spares the event loops a wake-up system call per response.
    private void writeExchanges(Path file) {
        try (OutputStream stream = Files.newOutputStream(file)) {
            CodedOutputStream output = CodedOutputStream.newInstance(stream, BUFFER_SIZE);
            output.writeUInt32NoTag(FORMAT_VERSION);
            while (!closed || !queue.isEmpty()) {
                Exchange exchange = queue.poll();
                if (exchange == null) {
                    BenchClock.sleepFor(WRITE_INTERVAL_SECONDS);
                } else {
                    exchange.writeTo(output);
                    freeBytes.release(estimateSize(exchange));
                }
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        closed = true;
        writer.join();
    }
}
