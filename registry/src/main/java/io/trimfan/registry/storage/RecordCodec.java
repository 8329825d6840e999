package io.trimfan.registry.storage;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The stored form of records and blobs: one byte of format version, then gzip. The content of a record is JSON. */
public final class RecordCodec {
    private static final int FORMAT_VERSION = 1;

    private RecordCodec() {}

    public static byte[] encodeRecord(Object record) {
        return compressContent(Json.toBytes(record));
    }

    public static <T> T decodeRecord(byte[] stored, Class<T> type, String path) {
        return decodeRecord(stored, type, path, BlobStore.MAX_CONTENT_SIZE);
    }

    static <T> T decodeRecord(byte[] stored, Class<T> type, String path, int maxSize) {
        return Json.parse(decompressContent(stored, path, maxSize), type, "registry record " + path);
    }

    static byte[] compressContent(byte[] content) {
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        stored.write(FORMAT_VERSION);
        try (OutputStream compressor = new GZIPOutputStream(stored)) {
            compressor.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return stored.toByteArray();
    }

    static byte[] decompressContent(byte[] stored, String path) {
        return decompressContent(stored, path, BlobStore.MAX_CONTENT_SIZE);
    }

    private static byte[] decompressContent(byte[] stored, String path, int maxSize) {
        ByteArrayInputStream input = new ByteArrayInputStream(stored);
        int version = input.read();
        if (version != FORMAT_VERSION) {
            throw new TrimfanException(
                    Code.DATA_LOSS,
                    "%s has format version %d, expected %d: it is corrupt, or a later release wrote it",
                    path,
                    version,
                    FORMAT_VERSION);
        }
        try (InputStream decompressor = new GZIPInputStream(input)) {
            return decompressor.readNBytes(maxSize);
        } catch (IOException e) {
            throw new TrimfanException(Code.DATA_LOSS, e, "%s is corrupt: %s", path, e.getMessage());
        }
    }
}
