package io.trimfan.root.api;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.MAX_INITIAL_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;

/**
 * A blocking HTTP/2 connection to a root's own warm-up port, for one call at a time. A client library would take seconds to load and
 * compile, and its types would pollute the JIT's profiles of the code that it shares with the server.
 *
 * <p>It has no flow control. A body must fit the server's stream window of 1 MiB, and all responses together 2 GiB.
 */
final class WarmUpConnection implements Closeable {
    private final Socket socket = new Socket(Proxy.NO_PROXY);
    private final DataInputStream input;
    private final DataOutputStream output;
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
    private int streamId = -1;

    WarmUpConnection(String host, int port, Duration timeout) throws IOException {
        socket.connect(new InetSocketAddress(InetAddress.getByName(host), port));
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) timeout.toMillis());
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), DEFAULT_WINDOW_SIZE));
        output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        byte[] setting = ByteBuffer.allocate(Http2CodecUtil.SETTING_ENTRY_LENGTH)
                .putChar(SETTINGS_INITIAL_WINDOW_SIZE)
                .putInt(MAX_INITIAL_WINDOW_SIZE)
                .array();
        writeFrame(Http2FrameTypes.SETTINGS, 0, 0, setting);
        writeFrame(
                Http2FrameTypes.WINDOW_UPDATE, 0, 0, Ints.toByteArray(MAX_INITIAL_WINDOW_SIZE - DEFAULT_WINDOW_SIZE));
        // The server sends its settings when it reads the preface, and applies its stream window at this
        // acknowledgement.
        writeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, new byte[0]);
        output.flush();
    }

    /** Sends a non-empty {@code body}, discards the response's content, and returns its headers and trailers. */
    @CanIgnoreReturnValue
    synchronized Http2Headers sendRequest(Http2Headers headers, byte[] body) {
        try {
            streamId += 2;
            ByteBuf headerBlock = Unpooled.buffer();
            encoder.encodeHeaders(streamId, headers, headerBlock);
            writeFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, ByteBufUtil.getBytes(headerBlock));
            for (int start = 0; start < body.length; start += DEFAULT_MAX_FRAME_SIZE) {
                int end = Math.min(body.length, start + DEFAULT_MAX_FRAME_SIZE);
                int flags = end == body.length ? Http2Flags.END_STREAM : 0;
                writeFrame(Http2FrameTypes.DATA, flags, streamId, Arrays.copyOfRange(body, start, end));
            }
            output.flush();
            return readResponse();
        } catch (IOException | Http2Exception e) {
            throw new IllegalStateException("a warm-up call to " + headers.path() + " failed", e);
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private Http2Headers readResponse() throws IOException, Http2Exception {
        Http2Headers headers = new DefaultHttp2Headers();
        while (true) {
            int lengthAndType = input.readInt();
            byte type = (byte) lengthAndType;
            int flags = input.readByte();
            int frameStreamId = input.readInt();
            byte[] payload = input.readNBytes(lengthAndType >>> Byte.SIZE);
            if (frameStreamId != streamId || type == Http2FrameTypes.WINDOW_UPDATE) {
                continue;
            }
            if (type == Http2FrameTypes.HEADERS) {
                int offset = new Http2Flags((short) flags).getNumPriorityBytes();
                headers.add(decoder.decodeHeaders(
                        streamId, Unpooled.wrappedBuffer(payload).skipBytes(offset)));
            } else if (type != Http2FrameTypes.DATA) {
                throw new IOException("the response has a frame of type %d, expected HEADERS or DATA".formatted(type));
            }
            if ((flags & Http2Flags.END_STREAM) != 0) {
                return headers;
            }
        }
    }

    private void writeFrame(byte type, int flags, int frameStreamId, byte[] payload) throws IOException {
        output.writeInt((payload.length << Byte.SIZE) | type);
        output.writeByte(flags);
        output.writeInt(frameStreamId);
        output.write(payload);
    }
}
