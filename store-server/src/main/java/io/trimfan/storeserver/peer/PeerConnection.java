package io.trimfan.storeserver.peer;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * A blocking connection that carries one call at a time. A frame is a label in {@link DataOutputStream#writeUTF}'s
 * encoding, an int32 size, a body and its CRC32C.
 * A request's label is its method; a response's is {@link #OK} or an error code.
 */
final class PeerConnection implements AutoCloseable {
    static final String OK = "OK";
    static final int MAX_BODY_BYTES = 32 << 20;

    private static final int CHUNK_BYTES = 128 << 10;
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("store-peer-timer").daemon().factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Frame(String label, byte[] body) {}

    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;

    /** {@code stream} is {@code socket} itself, or TLS on top of it. */
    PeerConnection(Socket socket, Socket stream) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(stream.getInputStream()));
        output = new DataOutputStream(new BufferedOutputStream(stream.getOutputStream()));
    }

    // Bodies move in chunks, because the JDK keeps a direct buffer of the largest transfer for each thread.
    void writeFrame(String label, byte[] body) throws IOException {
        output.writeUTF(label);
        output.writeInt(body.length);
        for (int offset = 0; offset < body.length; offset += CHUNK_BYTES) {
            output.write(body, offset, Math.min(CHUNK_BYTES, body.length - offset));
        }
        output.writeInt(computeChecksum(body));
        output.flush();
    }

    Frame readFrame(int maxBodyBytes) throws IOException {
        String label = input.readUTF();
        int size = input.readInt();
        if (size < 0 || size > maxBodyBytes) {
            throw new IOException("a frame has %d bytes, the limit is %d".formatted(size, maxBodyBytes));
        }
        byte[] body = new byte[size];
        for (int offset = 0; offset < size; offset += CHUNK_BYTES) {
            input.readFully(body, offset, Math.min(CHUNK_BYTES, size - offset));
        }
        if (input.readInt() != computeChecksum(body)) {
            throw new IOException("a frame of %d bytes has the wrong checksum".formatted(size));
        }
        return new Frame(label, body);
    }

    private static int computeChecksum(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return (int) checksum.getValue();
    }

    /** Closes the connection after {@code timeout} unless cancelled. A socket's own timeout does not cover writes. */
    Future<?> scheduleClose(Duration timeout) {
        return TIMER.schedule(this::close, timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Fails a call in progress. Never blocks, since it bypasses TLS. */
    @Override
    public void close() {
        closeSocket(socket);
    }

    static void closeSocket(Closeable socket) {
        try {
            socket.close();
        } catch (IOException _) {
            // The descriptor is released anyway.
        }
    }
}
