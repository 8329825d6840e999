package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.hash.Hashing;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.util.Arrays;
import org.apache.commons.io.IOUtils;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/**
 * Reads one column chunk a page at a time. Apache Parquet's own page reader needs Hadoop and loads whole row groups,
 * which reach gigabytes in a file of 1,400 columns.
 */
@SuppressWarnings("NullAway") // Thrift marks even required fields nullable. A file that lacks one is reported corrupt.
final class ParquetPageReader implements PageReader {
    private static final int MAX_PAGE_BYTES = 256 << 20;

    /** The library's dictionary has an object per entry, which makes each float16 cost several cache misses. */
    private static final class FixedWidthDictionary extends Dictionary {
        private final byte[] entries;
        private final int width;

        FixedWidthDictionary(Encoding encoding, byte[] entries, int width) {
            super(encoding);
            this.entries = entries;
            this.width = width;
        }

        @Override
        public int getMaxId() {
            return entries.length / width - 1;
        }

        @Override
        public Binary decodeToBinary(int id) {
            return Binary.fromConstantByteArray(entries, id * width, width);
        }
    }

    private final ColumnMetaData column;
    private final ColumnDescriptor descriptor;
    private final InputStream input;
    private @Nullable PageHeader nextHeader;

    ParquetPageReader(FileChannel file, ColumnMetaData column, ColumnDescriptor descriptor) {
        this.descriptor = descriptor;
        this.column = column;
        long dictionaryOffset = column.getDictionary_page_offset();
        long dataOffset = column.getData_page_offset();
        input = openStream(file, dictionaryOffset > 0 ? Math.min(dictionaryOffset, dataOffset) : dataOffset);
    }

    /** Returns a stream with its own position, so that all columns share one file descriptor. */
    static InputStream openStream(FileChannel file, long startOffset) {
        return new BufferedInputStream(Channels.newInputStream(new ReadableByteChannel() {
            private long offset = startOffset;

            @Override
            public int read(ByteBuffer target) throws IOException {
                int byteCount = file.read(target, offset);
                offset += Math.max(byteCount, 0);
                return byteCount;
            }

            @Override
            public boolean isOpen() {
                return file.isOpen();
            }

            @Override
            public void close() {}
        }));
    }

    @Override
    public long getTotalValueCount() {
        return column.getNum_values();
    }

    @Override
    public @Nullable DictionaryPage readDictionaryPage() {
        try {
            PageHeader header = readHeader();
            DictionaryPageHeader dictionary = header.getDictionary_page_header();
            if (dictionary == null) {
                nextHeader = header;
                return null;
            }
            byte[] bytes = decompressBytes(readBody(header), header.getUncompressed_page_size());
            Encoding encoding = convertEncoding(dictionary.getEncoding());
            return new DictionaryPage(BytesInput.from(bytes), dictionary.getNum_values(), encoding) {
                @Override
                public Dictionary decode(ColumnDescriptor descriptor) {
                    return column.getType() == Type.FIXED_LEN_BYTE_ARRAY
                            ? new FixedWidthDictionary(
                                    encoding,
                                    bytes,
                                    descriptor.getPrimitiveType().getTypeLength())
                            : super.decode(descriptor);
                }
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public DataPage readPage() {
        try {
            PageHeader header = nextHeader == null ? readHeader() : nextHeader;
            nextHeader = null;
            return switch (header.getType()) {
                case DATA_PAGE -> readPageV1(header);
                case DATA_PAGE_V2 -> readPageV2(header);
                default ->
                    throw invalidArgument(
                            "column %s has an unexpected %s", column.getPath_in_schema(), header.getType());
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Skips pages without values: the library's column reader would take one value from each. */
    private PageHeader readHeader() throws IOException {
        while (true) {
            PageHeader header = Util.readPageHeader(input);
            boolean hasNoValues = switch (header.getType()) {
                case DATA_PAGE -> header.getData_page_header().getNum_values() == 0;
                case DATA_PAGE_V2 -> header.getData_page_header_v2().getNum_values() == 0;
                case INDEX_PAGE -> true;
                case DICTIONARY_PAGE -> false;
            };
            if (!hasNoValues) {
                return header;
            }
            IOUtils.skipFully(input, header.getCompressed_page_size());
        }
    }

    private DataPage readPageV1(PageHeader header) throws IOException {
        DataPageHeader page = header.getData_page_header();
        return new DataPageV1(
                BytesInput.from(decompressBytes(readBody(header), header.getUncompressed_page_size())),
                page.getNum_values(),
                header.getUncompressed_page_size(),
                null,
                convertLevelEncoding(page.getRepetition_level_encoding(), descriptor.getMaxRepetitionLevel()),
                convertLevelEncoding(page.getDefinition_level_encoding(), descriptor.getMaxDefinitionLevel()),
                convertEncoding(page.getEncoding()));
    }

    private DataPage readPageV2(PageHeader header) throws IOException {
        DataPageHeaderV2 page = header.getData_page_header_v2();
        byte[] body = readBody(header);
        int repetitionSize = page.getRepetition_levels_byte_length();
        int levelsSize = repetitionSize + page.getDefinition_levels_byte_length();
        byte[] values = Arrays.copyOfRange(body, levelsSize, body.length);
        if (page.isIs_compressed() && values.length > 0) {
            values = decompressBytes(values, header.getUncompressed_page_size() - levelsSize);
        }
        return DataPageV2.uncompressed(
                page.getNum_rows(),
                page.getNum_nulls(),
                page.getNum_values(),
                BytesInput.from(body, 0, repetitionSize),
                BytesInput.from(body, repetitionSize, levelsSize - repetitionSize),
                convertEncoding(page.getEncoding()),
                BytesInput.from(values),
                null);
    }

    private byte[] readBody(PageHeader header) throws IOException {
        int size = Math.max(header.getCompressed_page_size(), header.getUncompressed_page_size());
        if (size > MAX_PAGE_BYTES) {
            throw invalidArgument(
                    "column %s has a page of %d bytes, the limit is %d",
                    column.getPath_in_schema(), size, MAX_PAGE_BYTES);
        }
        byte[] body = IOUtils.readFully(input, header.getCompressed_page_size());
        if (header.isSetCrc() && Hashing.crc32().hashBytes(body).asInt() != header.getCrc()) {
            throw invalidArgument("column %s has a page with a wrong checksum", column.getPath_in_schema());
        }
        return body;
    }

    private byte[] decompressBytes(byte[] compressed, int size) throws IOException {
        return ParquetCodecs.decompressPage(column.getCodec(), compressed, size);
    }

    /** A page stores no levels if {@code maxLevel} is 0, whichever encoding its header names. */
    private static Encoding convertLevelEncoding(org.apache.parquet.format.Encoding encoding, int maxLevel) {
        return maxLevel == 0 ? Encoding.RLE : convertEncoding(encoding);
    }

    private static Encoding convertEncoding(org.apache.parquet.format.Encoding encoding) {
        return Encoding.valueOf(encoding.name());
    }
}
