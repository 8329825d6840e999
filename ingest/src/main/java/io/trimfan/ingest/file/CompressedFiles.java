package io.trimfan.ingest.file;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Reads gzip and Zstandard. Their checksums follow the data, so a file is verified before any of its rows is used. */
final class CompressedFiles {
    private CompressedFiles() {}

    static boolean isCompressed(BufferedInputStream stream) throws IOException {
        String prefix = FileSignatures.peekPrefix(stream);
        return FileSignatures.isGzip(prefix) || FileSignatures.isZstandard(prefix);
    }

    /**
     * Returns the compressed bytes of {@code file}, unless they are damaged or truncated. The rest of a truncated file has no checksum.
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
            try (InputStream decompressed = decompressStream(new BufferedInputStream(shielded))) {
                decompressed.transferTo(OutputStream.nullOutputStream());
            }
            return Channels.newInputStream(channel.position(0));
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** Returns the content of {@code stream}, which need not be compressed. */
    static InputStream decompressStream(BufferedInputStream stream) throws IOException {
        String prefix = FileSignatures.peekPrefix(stream);
        if (FileSignatures.isGzip(prefix)) {
            // GZIPInputStream would take a damaged header of a later member for the end of the file.
            return GzipCompressorInputStream.builder()
                    .setInputStream(stream)
                    .setDecompressConcatenated(true)
                    .get();
        }
        return FileSignatures.isZstandard(prefix) ? new ZstdInputStream(stream) : stream;
    }
}
