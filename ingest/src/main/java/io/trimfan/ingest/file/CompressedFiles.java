package io.trimfan.ingest.file;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Reads gzip and Zstandard. Their checksums follow the data, so a file is verified before any of its rows is used. */
final class CompressedFiles {
    /** Exceeds the decoded size of one deflate block of zlib, which damage can shorten. */
    private static final long MAX_MISSING_BYTES = 16 << 20;

    private CompressedFiles() {}

    static boolean isCompressed(BufferedInputStream stream) throws IOException {
        String prefix = FileSignatures.peekPrefix(stream);
        return FileSignatures.isGzip(prefix) || FileSignatures.isZstandard(prefix);
    }

    /**
     * Returns the compressed bytes of {@code file}, unless they are damaged other than by truncation.
     *
     * @param content the unread file, which is copied to a temporary file if it is a pipe
     */
    static InputStream openVerified(Path file, InputStream content) throws IOException {
        boolean isPipe = InputFile.isPipe(file);
        FileChannel channel = isPipe
                ? FileChannel.open(Files.createTempFile("trimfan-load", null), READ, WRITE, DELETE_ON_CLOSE)
                : FileChannel.open(file);
        try (content) {
            if (isPipe) {
                content.transferTo(Channels.newOutputStream(channel));
            }
            InputStream shielded = CloseShieldInputStream.wrap(Channels.newInputStream(channel.position(0)));
            BufferedInputStream compressed = new BufferedInputStream(shielded);
            boolean isGzip = FileSignatures.isGzip(FileSignatures.peekPrefix(compressed));
            try (TruncatableStream decompressed = decompressStream(compressed)) {
                long decodedSize = decompressed.transferTo(OutputStream.nullOutputStream());
                if (isGzip && decompressed.isTruncated()) {
                    checkTrailerAbsent(channel, decodedSize);
                }
            }
            return Channels.newInputStream(channel.position(0));
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    // Damage can make the decoder read the trailer as data and run out of input. The file then still ends with the size
    // of
    // its last member, whereas a truncated one ends with arbitrary bytes.
    private static void checkTrailerAbsent(FileChannel channel, long decodedSize) throws IOException {
        ByteBuffer lastBytes = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        IOUtils.readFully(channel.position(channel.size() - Integer.BYTES), lastBytes);
        if (Integer.toUnsignedLong(lastBytes.getInt(0)) <= decodedSize + MAX_MISSING_BYTES) {
            throw new IOException("the gzip data is damaged or truncated, and its checksum cannot be verified");
        }
    }

    /** Returns the content of {@code stream}, which need not be compressed. */
    static TruncatableStream decompressStream(BufferedInputStream stream) throws IOException {
        String prefix = FileSignatures.peekPrefix(stream);
        if (FileSignatures.isGzip(prefix)) {
            // GZIPInputStream would take a damaged header of a later member for the end of the file.
            return new TruncatableStream(GzipCompressorInputStream.builder()
                    .setInputStream(stream)
                    .setDecompressConcatenated(true)
                    .get());
        }
        return new TruncatableStream(FileSignatures.isZstandard(prefix) ? new ZstdInputStream(stream) : stream);
    }
}
