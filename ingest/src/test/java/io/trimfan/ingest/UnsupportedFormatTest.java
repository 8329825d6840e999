package io.trimfan.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnsupportedFormatTest {
    @AutoClose
    final TestLoad load = new TestLoad();

    /** The fixtures are the first 512 bytes of what pandas and NumPy write. */
    @ParameterizedTest
    @CsvSource({
        "rows.xlsx, Excel workbook (.xlsx)",
        "rows.feather, Feather",
        "rows.orc, ORC",
        "rows.pkl, pickle",
        "rows.npz, NumPy",
        "rows.csv.zip, ZIP",
        "rows.csv.tar.gz, tar archive",
        "rows.csv.bz2, bzip2",
        "rows.csv.xz, with xz"
    })
    void errorNamesTheFormat(String name, String expectedText) throws IOException {
        Path file = Path.of("src/test/resources/unsupported", name);

        assertThat(load.loadFile(file).error())
                .startsWith(file + ": the file is ")
                .contains(expectedText);
    }
}
