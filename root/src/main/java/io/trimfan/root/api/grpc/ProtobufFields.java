package io.trimfan.root.api.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.trimfan.root.api.call.ApiLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads the fields that scoring requests and writes share, and applies each limit before the elements become objects. */
final class ProtobufFields {
    // A tag is a field number followed by three bits of wire type.
    static final int MAP_KEY = (1 << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int MAP_VALUE = (2 << 3) | WIRETYPE_LENGTH_DELIMITED;

    /** One entry of a {@code features} map. {@code column} is a view of the serialized {@code FeatureColumn}. */
    record FeatureEntry(String name, ByteBuffer column) {}

    /** Collects a {@code repeated sfixed64} field, which may arrive in several chunks. */
    static final class IdList {
        private final String key;
        private final List<ByteBuffer> chunks = new ArrayList<>();
        private int idCount;

        IdList(String key) {
            this.key = key;
        }

        void readPackedIds(CodedInputStream input) throws IOException {
            addChunk(input.readByteBuffer());
        }

        void readUnpackedId(CodedInputStream input) throws IOException {
            addChunk(ByteBuffer.wrap(input.readRawBytes(Long.BYTES)));
        }

        private void addChunk(ByteBuffer chunk) throws IOException {
            if (chunk.remaining() % Long.BYTES != 0) {
                throw new InvalidProtocolBufferException(key + " ends in the middle of an ID");
            }
            idCount += chunk.remaining() / Long.BYTES;
            ApiLimits.checkCount(key, idCount, ApiLimits.MAX_ENTITY_COUNT);
            if (chunk.hasRemaining()) {
                chunks.add(chunk);
            }
        }

        long[] copyIds() {
            LongBuffer ids = LongBuffer.allocate(idCount);
            chunks.forEach(chunk -> ids.put(chunk.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer()));
            return ids.array();
        }
    }

    private ProtobufFields() {}

    /** Returns a stream whose {@code readByteBuffer} returns views of {@code bytes}. */
    static CodedInputStream openMessage(byte[] bytes, int offset, int length) {
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, length);
        input.enableAliasing(true);
        return input;
    }

    static void readName(CodedInputStream input, String key, List<String> names) throws IOException {
        names.add(input.readStringRequireUtf8());
        ApiLimits.checkCount(key, names.size(), ApiLimits.MAX_NAME_COUNT);
    }

    static FeatureEntry readFeatureEntry(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        String name = "";
        ByteBuffer column = ByteBuffer.allocate(0);
        ByteString.Output mergedColumn = null;
        while (!input.isAtEnd()) {
            int tag = input.readTag();
            if (tag == MAP_KEY) {
                name = input.readStringRequireUtf8();
            } else if (tag == MAP_VALUE) {
                if (!column.hasRemaining()) {
                    column = input.readByteBuffer();
                    continue;
                }
                // Protobuf merges the occurrences of a message field, which is the same as concatenating them.
                if (mergedColumn == null) {
                    mergedColumn = ByteString.newOutput();
                    ByteString.copyFrom(column.duplicate()).writeTo(mergedColumn);
                }
                mergedColumn.write(input.readByteArray());
            } else {
                input.skipField(tag);
            }
        }
        input.popLimit(outerLimit);
        return new FeatureEntry(
                name,
                mergedColumn == null
                        ? column
                        : ByteBuffer.wrap(mergedColumn.toByteString().toByteArray()));
    }
}
