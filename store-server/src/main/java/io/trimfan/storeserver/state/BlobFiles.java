package io.trimfan.storeserver.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/** Verifies the files in which RocksDB keeps large values. Its own {@code verifyChecksum} reads only tables. */
final class BlobFiles {
    static final String SUFFIX = ".blob";

    /*
     * Little-endian. The header is the int32 magic number and version 1, and then zeros for the column family, compression and
     * expiry. A record is the int64 sizes of its key and value, an int64 expiry, a checksum of those three, a checksum of the key
     * and the value, and those two. The footer ends with its own checksum.
     */
    private static final ByteBuffer HEADER = ByteBuffer.allocate(30)
            .order(LITTLE_ENDIAN)
            .putInt(0, 2_395_959)
            .putInt(4, 1)
            .asReadOnlyBuffer();
    private static final int RECORD_HEADER_BYTES = 32;
    private static final int RECORD_CHECKSUM_OFFSET = 24;
    private static final int FOOTER_BYTES = 32;
    private static final int CHUNK_BYTES = 128 << 10;

    private BlobFiles() {}

    /** Reads all of {@code file}, and throws if it is damaged. {@code listener} gets each record's key and the size of its value. */
    static void verifyFile(Path file, ObjIntConsumer<byte[]> listener) throws IOException {
        long footerOffset = Files.size(file) - FOOTER_BYTES;
        byte[] chunk = new byte[CHUNK_BYTES];
        long offset = 0;
        try (DataInputStream input =
                new DataInputStream(new BufferedInputStream(Files.newInputStream(file), CHUNK_BYTES))) {
            checkContent(readBytes(input, HEADER.capacity()).equals(HEADER), file, offset);
            offset = HEADER.capacity();
            while (offset < footerOffset) {
                ByteBuffer header = readBytes(input, RECORD_HEADER_BYTES);
                checkContent(hasChecksumAt(header, RECORD_CHECKSUM_OFFSET), file, offset);
                byte[] key = input.readNBytes((int) header.getLong(0));
                int valueBytes = (int) header.getLong(Long.BYTES);
                CRC32C checksum = new CRC32C();
                checksum.update(key);
                for (int readCount = 0; readCount < valueBytes; readCount += CHUNK_BYTES) {
                    int byteCount = Math.min(CHUNK_BYTES, valueBytes - readCount);
                    input.readFully(chunk, 0, byteCount);
                    checksum.update(chunk, 0, byteCount);
                }
                checkContent(
                        maskChecksum(checksum) == header.getInt(RECORD_CHECKSUM_OFFSET + Integer.BYTES), file, offset);
                listener.accept(key, valueBytes);
                offset += (long) RECORD_HEADER_BYTES + key.length + valueBytes;
            }
            checkContent(hasChecksumAt(readBytes(input, FOOTER_BYTES), FOOTER_BYTES - Integer.BYTES), file, offset);
        } catch (EOFException e) {
            throw new IOException("%s is truncated after offset %d".formatted(file, offset), e);
        }
    }

    private static ByteBuffer readBytes(DataInputStream input, int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        input.readFully(bytes);
        return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    }

    /** Whether the int32 at {@code offset} is the checksum of the bytes before it. */
    private static boolean hasChecksumAt(ByteBuffer bytes, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(0, offset));
        return maskChecksum(checksum) == bytes.getInt(offset);
    }

    /** Returns the form in which RocksDB stores a checksum. */
    private static int maskChecksum(CRC32C checksum) {
        return Integer.rotateRight((int) checksum.getValue(), 15) + 0xA282_EAD8;
    }

    private static void checkContent(boolean isIntact, Path file, long offset) throws IOException {
        if (!isIntact) {
            throw new IOException("%s is damaged at offset %d".formatted(file, offset));
        }
    }
}
