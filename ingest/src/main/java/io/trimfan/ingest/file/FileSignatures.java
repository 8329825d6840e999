package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** Recognizes binary formats by their first bytes, so that the error for an unsupported one names it. */
final class FileSignatures {
    private static final int PREFIX_LENGTH = 512;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\x00-\\x08\\x0E-\\x1F]");

    /** A data frame, or a skippable frame, with which pzstd starts. */
    private static final Pattern ZSTANDARD_FRAME = Pattern.compile("\\x28\\xB5\\x2F\\xFD|[\\x50-\\x5F]\\x2A\\x4D\\x18");

    private static final String EXPORT = "export it as Parquet, CSV or JSON Lines";
    private static final String SAVE_AS_CSV = "save the sheet as CSV";
    private static final String EXTRACT = "extract it first";
    private static final String DECOMPRESS = "decompress it first, or compress it with gzip or Zstandard";

    private record Format(Pattern signature, String name, String resolution) {
        Format(String signature, String name, String resolution) {
            this(Pattern.compile(signature, Pattern.DOTALL), name, resolution);
        }
    }

    private static final List<Format> UNSUPPORTED_FORMATS = List.of(
            new Format(
                    "PK\\x03\\x04.{26}(\\[Content_Types]|_rels/|docProps/|xl/)",
                    "an Excel workbook (.xlsx)",
                    SAVE_AS_CSV),
            new Format("PK\\x03\\x04.*opendocument\\.spreadsheet", "an OpenDocument spreadsheet (.ods)", SAVE_AS_CSV),
            new Format("\\xD0\\xCF\\x11\\xE0", "an Excel workbook (.xls, or encrypted .xlsx)", SAVE_AS_CSV),
            new Format("ARROW1|FEA1|\\xFF{4}", "Feather or Arrow IPC", EXPORT),
            new Format("ORC", "ORC", EXPORT),
            new Format("Obj\\x01", "Avro", EXPORT),
            new Format("PARE", "encrypted Parquet", "export it without encryption"),
            new Format("\\x89HDF", "HDF5", EXPORT),
            new Format("\\x93NUMPY|PK\\x03\\x04.*\\x93NUMPY", "NumPy data (.npy or .npz)", EXPORT),
            new Format("\\x80[\\x02-\\x05]", "a Python pickle", EXPORT),
            new Format("SQLite format 3", "a SQLite database", EXPORT),
            new Format(".{8}DUCK", "a DuckDB database", EXPORT),
            new Format("PK\\x03\\x04", "a ZIP archive", EXTRACT),
            new Format("7z\\xBC\\xAF", "a 7z archive", EXTRACT),
            new Format(".{257}ustar", "a tar archive", EXTRACT),
            new Format("BZh\\d1AY&SY", "compressed with bzip2", DECOMPRESS),
            new Format("\\xFD7zXZ", "compressed with xz", DECOMPRESS),
            new Format("\\x04\\x22\\x4D\\x18", "compressed with LZ4", DECOMPRESS),
            new Format("\\xFF\\x06\\x00\\x00sNaPpY", "compressed with Snappy", DECOMPRESS));

    private FileSignatures() {}

    /** Returns the first bytes of {@code stream}, one per character, without consuming them. */
    static String peekPrefix(BufferedInputStream stream) throws IOException {
        stream.mark(PREFIX_LENGTH);
        byte[] prefix = stream.readNBytes(PREFIX_LENGTH);
        stream.reset();
        return new String(prefix, ISO_8859_1);
    }

    static boolean isGzip(String prefix) {
        return prefix.startsWith("\037\213");
    }

    static boolean isZstandard(String prefix) {
        return ZSTANDARD_FRAME.matcher(prefix).lookingAt();
    }

    static void checkSupported(String prefix) {
        if (!CONTROL_CHARACTER.matcher(prefix).find()) {
            return; // A CSV header may start with the letters of a signature, as ORCID does.
        }
        for (Format format : UNSUPPORTED_FORMATS) {
            if (format.signature().matcher(prefix).lookingAt()) {
                throw invalidArgument("the file is %s, which is not supported; %s", format.name(), format.resolution());
            }
        }
    }
}
