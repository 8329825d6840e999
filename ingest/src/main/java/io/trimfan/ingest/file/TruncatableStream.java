package io.trimfan.ingest.file;

import com.github.luben.zstd.ZstdIOException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.CompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Ends where its compressed source is truncated. The buffers above it would discard the rows that they hold if it threw,
 * so their reader calls {@link #checkComplete} at the end instead.
 */
final class TruncatableStream extends ProxyInputStream {
    private @Nullable IOException truncation;

    TruncatableStream(InputStream source) {
        super(source);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (truncation != null) {
            return -1;
        }
        long startCount = getDecodedCount();
        int count = super.read(bytes, offset, length);
        // The gzip decoder may throw after it has filled a part of the array.
        return count < 0 && getDecodedCount() > startCount ? (int) (getDecodedCount() - startCount) : count;
    }

    private long getDecodedCount() {
        return in instanceof CompressorInputStream decoder ? decoder.getBytesRead() : 0;
    }

    @Override
    protected void handleIOException(IOException failure) throws IOException {
        boolean isTruncation = failure instanceof EOFException
                || (failure instanceof ZstdIOException && "Truncated source".equals(failure.getMessage()));
        if (!isTruncation) {
            throw failure;
        }
        truncation = failure;
    }

    boolean isTruncated() {
        return truncation != null;
    }

    void checkComplete() throws IOException {
        if (truncation != null) {
            throw truncation;
        }
    }
}
