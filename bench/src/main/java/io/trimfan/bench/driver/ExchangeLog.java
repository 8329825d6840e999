package io.trimfan.bench.driver;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.trimfan.bench.history.BenchClock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** The file through which a driver passes its exchanges to the checker. A thread of its own does the writing. */
public final class ExchangeLog implements AutoCloseable {
    private static final int FORMAT_VERSION = 3;
    private static final int BUFFER_SIZE = 1 << 18;
    private static final int MAX_QUEUED_BYTES = 256 << 20;
    private static final int EXCHANGE_OVERHEAD_BYTES = 128;
    private static final double WRITE_INTERVAL_SECONDS = 0.02;

    private final Queue<Exchange> queue = new ConcurrentLinkedQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private final CompletableFuture<?> writer;
    private volatile boolean closed;

    public ExchangeLog(Path file) {
        writer = CompletableFuture.runAsync(
                () -> writeExchanges(file),
                Thread.ofPlatform().name("exchange-log").daemon()::start);
    }

    /** Reads a log in constant memory. Not thread-safe. */
    public static final class Reader implements AutoCloseable {
        private final InputStream stream;
        private final CodedInputStream input;

        public Reader(Path file) throws IOException {
            stream = Files.newInputStream(file);
            input = CodedInputStream.newInstance(stream, BUFFER_SIZE);
            int version = input.readUInt32();
            if (version != FORMAT_VERSION) {
                stream.close();
                throw invalidArgument("%s has format version %d, expected %d", file, version, FORMAT_VERSION);
            }
        }

        /** Returns the next exchanges, which are fewer than {@code maxCount} only at the end. */
        public List<Exchange> readExchanges(int maxCount) throws IOException {
            return ExchangeLog.readExchanges(input, maxCount);
        }

        @Override
        public void close() throws IOException {
            stream.close();
        }
    }

    public static byte[] encodeExchanges(List<Exchange> exchanges) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (Exchange exchange : exchanges) {
                exchange.writeTo(output);
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    public static List<Exchange> decodeExchanges(byte[] bytes, int offset) throws IOException {
        return readExchanges(CodedInputStream.newInstance(bytes, offset, bytes.length - offset), Integer.MAX_VALUE);
    }

    private static List<Exchange> readExchanges(CodedInputStream input, int maxCount) throws IOException {
        List<Exchange> exchanges = new ArrayList<>();
        while (exchanges.size() < maxCount && !input.isAtEnd()) {
            exchanges.add(Exchange.readFrom(input));
            input.resetSizeCounter();
        }
        return exchanges;
    }

    /** Thread-safe. Blocks only if the disk is far behind. {@link #close} reports a failed write. */
    public void addExchange(Exchange exchange) {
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
