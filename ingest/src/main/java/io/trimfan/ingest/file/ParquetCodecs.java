package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Decompresses Parquet pages, with memory bounded by the size that the page's header declares. */
final class ParquetCodecs {
    private static final LZ4SafeDecompressor LZ4 = LZ4Factory.safeInstance().safeDecompressor();

    /** An LZ4 block starts with a literal count of at least 1 in the high four bits, unlike Hadoop's length prefix. */
    private static final int MIN_FIRST_LZ4_TOKEN = 0x10;

    private ParquetCodecs() {}

    static byte[] decompressPage(CompressionCodec codec, byte[] compressed, int size) throws IOException {
        if (size == 0) {
            return new byte[0]; // Some writers omit the codec's empty frame.
        }
        byte[] bytes = switch (codec) {
            case UNCOMPRESSED -> compressed;
            case SNAPPY -> {
                checkSize(Snappy.uncompressedLength(compressed), size);
                yield Snappy.uncompress(compressed);
            }
            case ZSTD -> Zstd.decompress(compressed, size);
            case GZIP -> readStream(new GZIPInputStream(new ByteArrayInputStream(compressed)), size);
            case BROTLI -> readStream(new BrotliInputStream(new ByteArrayInputStream(compressed)), size);
            case LZ4_RAW -> LZ4.decompress(compressed, size);
            // Under this name, Spark writes Hadoop's framing and fastparquet writes a bare block.
            case LZ4 ->
                Byte.toUnsignedInt(compressed[0]) < MIN_FIRST_LZ4_TOKEN
                        ? decompressHadoopLz4(compressed, size)
                        : LZ4.decompress(compressed, size);
            case LZO ->
                throw invalidArgument("compression LZO is not supported; write the file with Snappy or Zstandard");
        };
        checkSize(bytes.length, size);
        return bytes;
    }

    private static byte[] readStream(InputStream stream, int size) throws IOException {
        try (stream) {
            return stream.readNBytes(size + 1);
        }
    }

    /** Each frame is its decompressed size, followed by blocks that each start with their compressed size. */
    private static byte[] decompressHadoopLz4(byte[] compressed, int size) {
        ByteBuffer input = ByteBuffer.wrap(compressed);
        byte[] bytes = new byte[size];
        int offset = 0;
        while (input.hasRemaining()) {
            int frameEnd = offset + input.getInt();
            while (offset < frameEnd) {
                int blockSize = input.getInt();
                offset += LZ4.decompress(compressed, input.position(), blockSize, bytes, offset);
                input.position(input.position() + blockSize);
            }
        }
        checkSize(offset, size);
        return bytes;
    }

    private static void checkSize(int size, int expectedSize) {
        if (size != expectedSize) {
            throw invalidArgument("the file is corrupt: a page has %d bytes, expected %d", size, expectedSize);
        }
    }
}
