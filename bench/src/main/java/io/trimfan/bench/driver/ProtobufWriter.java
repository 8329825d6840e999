package io.trimfan.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.WireFormat;
import io.trimfan.core.Bytes;
import java.util.Arrays;

/**
 * Writes protobuf in one pass into a reusable array. {@link CodedOutputStream} needs each length in advance; this
 * reserves a padded varint and fills it in afterwards.
 */
final class ProtobufWriter {
    private static final int LENGTH_SIZE = 4;
    private static final int MAX_VARINT_SIZE = 10;
    private static final int VARINT_BITS = 7;
    private static final int VARINT_CONTINUATION = 1 << VARINT_BITS;

    private byte[] bytes = new byte[1 << 16];
    private int size;

    void writeTag(int fieldNumber, int wireType) {
        writeVarint((fieldNumber << 3) | wireType);
    }

    void writeVarint(long value) {
        reserveBytes(MAX_VARINT_SIZE);
        for (; (value >>> VARINT_BITS) != 0; value >>>= VARINT_BITS) {
            bytes[size++] = (byte) (value | VARINT_CONTINUATION);
        }
        bytes[size++] = (byte) value;
    }

    void writeFixed32(int value) {
        reserveBytes(Integer.BYTES);
        Bytes.setInt(bytes, size, value);
        size += Integer.BYTES;
    }

    void writeFixed64(long value) {
        writeFixed32((int) value);
        writeFixed32((int) (value >>> Integer.SIZE));
    }

    void writeString(int fieldNumber, String value) {
        int start = beginField(fieldNumber);
        byte[] encoded = value.getBytes(UTF_8);
        reserveBytes(encoded.length);
        System.arraycopy(encoded, 0, bytes, size, encoded.length);
        size += encoded.length;
        endField(start);
    }

    /** Starts a length-delimited field of less than 256 MiB, and returns the argument for {@link #endField}. */
    int beginField(int fieldNumber) {
        writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        reserveBytes(LENGTH_SIZE);
        size += LENGTH_SIZE;
        return size;
    }

    void endField(int start) {
        for (int index = 0; index < LENGTH_SIZE; index++) {
            bytes[start - LENGTH_SIZE + index] =
                    (byte) (((size - start) >>> (VARINT_BITS * index)) | VARINT_CONTINUATION);
        }
        bytes[start - 1] &= VARINT_CONTINUATION - 1;
    }

    /** Returns a copy of the message, and empties this writer. */
    byte[] finishMessage() {
        byte[] message = Arrays.copyOf(bytes, size);
        size = 0;
        return message;
    }

    private void reserveBytes(int byteCount) {
        if (bytes.length - size < byteCount) {
            bytes = Bytes.ensureCapacity(bytes, (long) size + byteCount);
        }
    }
}
