package io.trimfan.ingest;

import static io.trimfan.ingest.TestLoad.AGE;
import static io.trimfan.ingest.TestLoad.CTR;
import static io.trimfan.ingest.TestLoad.TAGS;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.primitives.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.file.CsvQuotes;
import io.trimfan.ingest.file.CsvStrings;
import io.trimfan.ingest.file.DecimalMark;
import io.trimfan.ingest.file.ReadOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFormatsTest {
    private static final String HEADER = "id,ctr_7d,age,tags\n";
    private static final String CSV = HEADER + "9007199254740993,0.25,-3,\"[4,5]\"\n2,,7,[]\n";
    private static final String JSON_LINES = """
            {"id":9007199254740993,"ctr_7d":0.25,"age":-3,"tags":[4,"5"]}
            {"tags":[],"age":7,"id":"2"}
            """;

    @AutoClose
    final TestLoad load = new TestLoad();

    static List<String> listEquivalentFiles() {
        return List.of(
                CSV,
                "\uFEFF" + CSV.replace("\n", "\r\n").strip(),
                "Export of posts\n\nID; CTR 7d ;Age;Tags;Note\n;;;;\n9007199254740993;0,25;-3;[4 5];a\n\n2;NA;7;[];b\n",
                "tags\tid\tage\tctr_7d\n{4,5}\t9007199254740993\t-3.0\t2.5e-1\n{}\t2\t7\t\\N\n",
                "id\tctr_7d\tage\ttags\n9007199254740993\t.25\t-3\t[4, 5]\n2\t\t7\t[]\n",
                CSV + CSV,
                JSON_LINES,
                "\uFEFF\n"
                        + JSON_LINES
                                .replace("\n", "\r\n\r\n")
                                .replace("age", "AGE")
                                .strip(),
                JSON_LINES.replace("\"age\":7", "\"age\":7,\"ctr_7d\":NaN"));
    }

    @ParameterizedTest
    @MethodSource("listEquivalentFiles")
    void equivalentFilesGiveEqualRows(String text) throws IOException {
        assertSampleRows(load.loadText(text));
    }

    @Test
    void readsCompressedUtf16() throws IOException {
        Path file = load.directory.resolve("rows.csv.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(CSV.getBytes(UTF_16));
        }

        assertSampleRows(load.loadFile(file));
    }

    @Test
    void readsZstandardAndRefusesItTruncated() throws IOException {
        byte[] bytes = Zstd.compress(CSV.getBytes(UTF_8));
        Path file = load.directory.resolve("rows.csv.zst");

        assertThat(load.loadFile(Files.write(file, Arrays.copyOf(bytes, bytes.length - 5)))
                        .error())
                .contains("corrupt");
        assertSampleRows(load.loadFile(Files.write(file, bytes)));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void truncatedCompressedFileWritesNothing(boolean isGzip, boolean isCsv) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = isGzip ? new GZIPOutputStream(bytes, true) : new ZstdOutputStream(bytes)) {
            output.write((isCsv ? CSV : JSON_LINES).getBytes(UTF_8));
            output.flush();
        }

        for (int length = 4; length < bytes.size(); length++) {
            LoadSummary summary = load.loadFile(
                    Files.write(load.directory.resolve("rows"), Arrays.copyOf(bytes.toByteArray(), length)));

            assertThat(summary.error()).as("length=%d", length).contains("corrupt");
            assertThat(summary.writtenRowCount()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"damaged", "truncated", "plain", "padded"})
    void gzipMemberWithoutValidHeaderIsAnError(String kind) throws IOException {
        byte[] member = compressText(CSV);
        byte[] remainder = switch (kind) {
            case "damaged" -> Arrays.copyOfRange(member, 1, member.length);
            case "truncated" -> Arrays.copyOf(member, 8);
            case "plain" -> CSV.getBytes(UTF_8);
            default -> Bytes.concat(new byte[512], member);
        };
        Path file = load.directory.resolve("rows.gz");

        assertThat(load.loadFile(Files.write(file, Bytes.concat(member, remainder)))
                        .error())
                .contains("corrupt");
        assertThat(load.loadFile(Files.write(file, Bytes.concat(member, member)))
                        .writtenRowCount())
                .isEqualTo(4);
    }

    @Test
    void gzipFileWithWrongChecksumWritesNothing() throws IOException {
        byte[] bytes = compressText(JSON_LINES + (" ".repeat(1000) + "\n").repeat(5000));
        bytes[bytes.length - 8] ^= 1;

        LoadSummary summary = load.loadFile(Files.write(load.directory.resolve("rows.gz"), bytes));

        assertThat(summary.error()).contains("corrupt");
        assertThat(summary.writtenRowCount()).isZero();
    }

    @Test
    void gzipFileWithOneInvertedBitWritesNoWrongRow() throws IOException {
        load.features = List.of(AGE);
        load.maxErrorCount = 10;
        Random random = new Random(1);
        byte[] bytes = compressText(IntStream.range(0, 200)
                .mapToObj(id -> id + "," + random.nextInt(100) + "\n")
                .collect(joining("", "id,age\n", "")));

        // Damage near the end can make the decoder read the trailer as data.
        for (int bitIndex = 8 * (bytes.length - 40); bitIndex < 8 * (bytes.length - 8); bitIndex++) {
            byte[] damaged = bytes.clone();
            damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            LoadSummary summary = load.loadFile(Files.write(load.directory.resolve("rows.gz"), damaged));
            assertThat(summary.writtenRowCount()).isEqualTo(summary.error() == null ? 200 : 0);
        }
    }

    @Test
    void damagedAndTruncatedGzipFileWritesNoWrongRow() throws IOException {
        load.features = List.of(AGE);
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed) {
            {
                def.setLevel(Deflater.NO_COMPRESSION);
            }
        }) {
            output.write(("id,age\n1,42\n" + "2,7\n".repeat(100)).getBytes(UTF_8));
        }
        byte[] bytes = Arrays.copyOf(compressed.toByteArray(), compressed.size() - 50);
        bytes[Bytes.indexOf(bytes, "42\n".getBytes(UTF_8))] = '5';

        var _ = load.loadFile(Files.write(load.directory.resolve("rows.gz"), bytes));

        Map<String, FeatureValue> values = load.fetchValues(1);
        assertThat(values == null ? null : values.get("age")).isNotEqualTo(FeatureValue.ofLongs(AGE, 52));
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,age,ctr_7d", "age,id,ctr_7d", "post,age,ctr_7d"})
    void headerWithOtherColumnsStopsLoadDespiteMaxErrors(String header) throws IOException {
        load.features = List.of(CTR, AGE);
        load.maxErrorCount = 10;

        LoadSummary summary =
                load.loadText("id,ctr_7d,age\n1,2,3\n\uFEFF\"ID\",ctr_7d,age\n4,5,6\n" + header + "\n7,8,9\n");

        assertThat(summary.error()).contains("line 5 is another header");
        assertThat(summary.writtenRowCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,ctr_7d,age\n1,2,3id,age,ctr_7d\n7,8,9",
                "id,ctr_7d,age\n1,2,\"3\"id,age,ctr_7d\n7,8,9",
                "id,ctr_7d,age\n1,2,\"3\"\"id\",\"age\",\"ctr_7d\"\n7,8,9",
                "id,ctr_7d,age\n1,2,age,ctr_7d,id\n7,8,9",
                "ctr_7d,id,age\n1,2,3views,id,age\n7,8,9",
                "id,ctr_7d,age\nid,likes,views\n7,8,9"
            })
    void joinedOrRenamedHeaderStopsLoad(String text) throws IOException {
        load.features = List.of(CTR, AGE);
        load.maxErrorCount = 10;

        LoadSummary summary = load.loadText(text);

        assertThat(summary.error()).contains("line 2", "another header");
        assertThat(summary.writtenRowCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ",ID,id,2",
                "x,ID,en,2",
                ",ID,age,2",
                "x,age,en,many",
                "ID,en",
                "1,paid,x,ID,2",
                "1,US,en,2id,country,language,age",
                "1,US,en,\"2\"id,country,language,age"
            })
    void invalidRowWithColumnNameIsSkipped(String row) throws IOException {
        load.features = List.of(AGE);
        load.maxErrorCount = 1;

        assertThat(load.loadText("id,country,language,age\n" + row + "\n7,US,en,3\n")
                        .error())
                .isNull();
        assertThat(load.fetchValues(7)).containsEntry("age", FeatureValue.ofLongs(AGE, 3));
    }

    @Test
    void quotesThatJoinRowsWithSurplusSeparatorsAreAmbiguous() throws IOException {
        load.features = List.of(AGE);

        assertThat(load.loadText("id,caption,age\n2,\"Sun, sea,2\n3,a, b,3\n4,vinyl, 12\",4\n")
                        .error())
                .contains("quotes on line 2 are ambiguous");
        assertThat(load.fetchValues(2)).isNull();
    }

    @Test
    void rowWithIdBetweenOtherSeparatorsIsNoHeader() throws IOException {
        load.features = List.of(AGE);

        assertThat(load.loadText("id,age,note\n1,7,x|id|y|z\n2,8,a\n").writtenRowCount())
                .isEqualTo(2);
    }

    @Test
    void readsZstandardThatStartsWithSkippableFrame() throws IOException {
        byte[] skippableFrame = {0x50, 0x2A, 0x4D, 0x18, 1, 0, 0, 0, 7};
        byte[] bytes = Bytes.concat(skippableFrame, Zstd.compress(CSV.getBytes(UTF_8)));

        assertSampleRows(load.loadFile(Files.write(load.directory.resolve("rows.csv.zst"), bytes)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t", ",", ";", "|"})
    void quotesThatJoinRowsAreAmbiguous(String separator) throws IOException {
        load.features = List.of(AGE);
        load.maxErrorCount = 10;
        String text = "id,caption,age\n1,a,1\n2,\"Not all,2\n3,b,3\n4,vinyl 12\",4\n".replace(",", separator);

        assertThat(load.loadText(text).error()).contains("quotes on line 3 are ambiguous");
        assertThat(load.fetchValues(1)).isNotNull();
        assertThat(load.fetchValues(2)).isNull();

        load.readOptions = new ReadOptions("id", DecimalMark.UNKNOWN, CsvStrings.UNKNOWN, CsvQuotes.STANDARD);
        assertThat(load.loadText(text).writtenRowCount()).isEqualTo(2);
        load.readOptions = new ReadOptions("id", DecimalMark.UNKNOWN, CsvStrings.UNKNOWN, CsvQuotes.LITERAL);
        assertThat(load.loadText(text).writtenRowCount()).isEqualTo(4);
        assertThat(load.fetchValues(2)).containsEntry("age", FeatureValue.ofLongs(AGE, 2));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,age,caption\n1,7,\"sun, sea\nand, of course, sand\"\n",
                "id,age,caption\n1,7,\"Lisbon\n2020, sun, sea\"\n",
                "caption,id,age\n\"sun\nsea\",1,7\n",
                "id,age,embedding\n1,7,\"[1,\n2,3,\n4,5,6]\"\n"
            })
    void quotedFieldMayHaveSeveralLines(String text) throws IOException {
        load.features = List.of(AGE);

        assertThat(load.loadText(text).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 7));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"Golden hour\" in Lisbon", "\"Golden\"!", "\"a\" and \"b\""})
    void strayQuoteInvalidatesOnlyItsRow(String caption) throws IOException {
        load.features = List.of(AGE);
        String text = "id,age,caption\n1,1,a\n2,2," + caption + "\n3,3,b\n";

        LoadSummary summary = load.loadText(text);
        assertThat(summary.error()).contains("line 3", "not valid CSV");
        assertThat(summary.writtenRowCount()).isEqualTo(1);

        load.maxErrorCount = 1;
        assertThat(load.loadText(text).error()).isNull();
        assertThat(load.fetchValues(2)).isNull();
        assertThat(load.fetchValues(3)).containsEntry("age", FeatureValue.ofLongs(AGE, 3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"3,3,b\n", "3,3,\"b\"\n4,4,c\n"})
    void unclosedQuoteStopsLoadAfterEarlierRows(String laterRows) throws IOException {
        load.features = List.of(AGE);
        load.maxErrorCount = 10;

        LoadSummary summary = load.loadText("id,age,caption\n1,1,a\n2,2,\"Not all\n" + laterRows);

        assertThat(summary.error()).contains("line 3 is not valid CSV");
        assertThat(summary.writtenRowCount()).isEqualTo(1);
    }

    @Test
    void headerMayStartWithTheSignatureOfABinaryFormat() throws IOException {
        assertSampleRows(load.loadText("ORCID," + CSV.strip().replace("\n", "\n0,")));
    }

    private void assertSampleRows(LoadSummary summary) {
        assertThat(summary.error()).isNull();
        assertThat(load.fetchValues(9007199254740993L))
                .isEqualTo(Map.of(
                        "ctr_7d",
                        FeatureValue.ofDoubles(CTR, 0.25),
                        "age",
                        FeatureValue.ofLongs(AGE, -3),
                        "tags",
                        FeatureValue.ofLongs(TAGS, 4, 5)));
        assertThat(load.fetchValues(2))
                .isEqualTo(Map.of(
                        "ctr_7d",
                        FeatureValue.NULL,
                        "age",
                        FeatureValue.ofLongs(AGE, 7),
                        "tags",
                        FeatureValue.ofLongs(TAGS)));
    }

    static List<Arguments> listInvalidFiles() {
        return List.of(
                arguments("line 4, column 3: value 128 does not fit feature 'age'", "\n" + HEADER + "\n1,,128,\n"),
                arguments("line 2, column 3: value '1.5' does not fit", HEADER.replace("\n", "\r\n") + "1,,1.5,"),
                arguments("line 2, column 3: feature 'age' is null", HEADER + "1,,,"),
                arguments("column 2: value 1.0E39 does not fit", HEADER + "1,1e39,1,"),
                arguments("column 1: id is '1.23457E+17'", HEADER + "1.23457E+17,,1,"),
                arguments("column 2: value '1,234' of 'ctr_7d' is ambiguous", HEADER + "1,\"1,234\",1,"),
                arguments("column 3: value '1.000' of 'age' is ambiguous", "id;ctr_7d;age;tags\n1;0,5;1.000;"),
                arguments(
                        "value '25.000' of 'age' is ambiguous: pass --decimal-point", "id;ctr_7d;age;tags\n1;;25.000;"),
                arguments("value '-1.250' of 'ctr_7d' is ambiguous", "id\tctr_7d\tage\ttags\n1\t-1.250\t1\t"),
                arguments("line 2: the row has 5 columns, and the header has 4", HEADER + "1,0,5,1,"),
                arguments("line 2 is not valid CSV", HEADER + "1,\"0.5,1,\n2,,1,\n"),
                arguments("may have lost digits", HEADER + "1,,1,[1.23457E+18]"),
                arguments("may have lost digits", "{\"id\":1,\"age\":1,\"tags\":[1.2345678901234568e+18]}"),
                arguments("missing: [ctr_7d, tags]", "id,age\n1,1"),
                arguments("columns 'age' and 'age' both supply", "id,ctr_7d,age,tags,age\n"),
                arguments("--id-column", "post_id,ctr_7d,age,tags\n"),
                arguments("line 2, column 15: value 300 does not fit", "\n{\"id\":1,\"age\":300}"),
                arguments("line 1: feature 'age' is missing", "{\"id\":1}"),
                arguments("line 1: the row has no 'id'", "{\"age\":1}"),
                arguments("key 'ctr_7' is not a candidate feature", "{\"id\":1,\"age\":1,\"ctr_7\":1}"),
                arguments("two values for 'age'", "{\"id\":1,\"age\":1,\"age\":2}"),
                arguments("expected a scalar", "{\"id\":1,\"age\":[1]}"),
                arguments("expected an array", "{\"id\":1,\"age\":1,\"tags\":1}"),
                arguments("value 'null' does not fit", "{\"id\":1,\"age\":1,\"tags\":[null]}"),
                arguments("more than 65536 IDs", "{\"id\":1,\"age\":1,\"tags\":[" + "1,".repeat(70_000) + "1]}"),
                arguments("one complete JSON object per line", "{\n\"id\":1}"),
                arguments("one complete JSON object per line", "[{\"id\":1,\"age\":1}]"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listInvalidFiles")
    void invalidFileWritesNothingAndNamesTheCause(String expectedText, String text) throws IOException {
        LoadSummary summary = load.loadText(text);

        assertThat(summary.error())
                .startsWith(load.directory.resolve("rows").toString())
                .contains(expectedText);
        assertThat(summary.writtenRowCount()).isZero();
        assertThat(load.fetchValues(1)).isNull();
    }

    @Test
    void optionsResolveAmbiguousFile() throws IOException {
        load.readOptions = new ReadOptions("post_id", DecimalMark.COMMA);

        assertThat(load.loadText("Post ID;ctr_7d;age;tags\n1;1,250;1;").error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("ctr_7d", FeatureValue.ofDoubles(CTR, 1.25));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ; | 0.5   | UNKNOWN
            , | 1.250 | UNKNOWN
            ; | 1.250 | POINT
            """)
    void pointIsDecimalMarkWhereValueSeparatorOrOptionShowsIt(String separator, double ctr, DecimalMark mark)
            throws IOException {
        load.readOptions = new ReadOptions("id", mark);
        String text = (HEADER + "1," + String.format(Locale.ROOT, "%.3f", ctr) + ",25.000,").replace(",", separator);

        assertThat(load.loadText(text).error()).isNull();
        assertThat(load.fetchValues(1))
                .containsEntry("age", FeatureValue.ofLongs(AGE, 25))
                .containsEntry("ctr_7d", FeatureValue.ofDoubles(CTR, ctr));
    }

    @Test
    void mutatedFilesLoadOrFailWithLocatedError() throws IOException {
        Random random = new Random(1);
        String alphabet = "\"\\,;\t\n\r[]{}:-.e09 \0";
        for (int trial = 0; trial < 500; trial++) {
            StringBuilder text = new StringBuilder(random.nextBoolean() ? CSV : JSON_LINES);
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                text.setCharAt(random.nextInt(text.length()), alphabet.charAt(random.nextInt(alphabet.length())));
            }
            Path file = load.writeText("rows", text.toString());

            String error = load.loadFile(file, null).error();

            if (error != null) {
                assertThat(error)
                        .as(text.toString())
                        .startsWith(file.toString())
                        .doesNotContain("Exception", "`", "Feature");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"t, 1", "f, 0", "T, 1", "F, 0"})
    void readsBooleansOfOneLetter(String text, long expectedValue) throws IOException {
        Feature feature = Feature.of("pinned", Scope.CANDIDATE, ValueType.BOOL);
        load.features = List.of(feature);

        assertThat(load.loadText("id,pinned\n1," + text).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("pinned", FeatureValue.ofLongs(feature, expectedValue));
    }
}
