package io.trimfan.root.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.testing.Browser;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders a fixed status, and leaves screenshots in target. LiveStatusPageTest covers a cluster with faults. */
class StatusPageTest {
    /** The lowest WCAG contrast ratio of any text. A canvas composites each element's translucent backgrounds. */
    private static final String MIN_CONTRAST_SCRIPT = """
            {
              const canvas = document.createElement("canvas").getContext("2d");
              const getLuminance = (colors) => {
                colors.forEach((color) => { canvas.fillStyle = color; canvas.fillRect(0, 0, 1, 1); });
                const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map((value) => value / 255)
                    .map((value) => value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4);
                return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
              };
              const listBackgrounds = (element) =>
                  element ? [...listBackgrounds(element.parentElement), getComputedStyle(element).backgroundColor] : [];
              Math.min(...[...document.querySelectorAll(".chip, .muted, th, td, li")].map((element) => {
                const ratio = getLuminance([getComputedStyle(element).color]) / getLuminance(listBackgrounds(element));
                return Math.max(ratio, 1 / ratio);
              }));
            }""";

    @TempDir
    Path directory;

    @Test
    void pageShowsReplicasRolloutsAndTraffic() throws IOException {
        try (ApiFixture api = new ApiFixture(directory, Credentials.NONE);
                Browser browser = new Browser(directory.resolve("profile"))) {
            api.service.status = SampleStatus.createStatus("<b>\"8");
            Browser.Page page = browser.openPage(api.getUri("/"));
            page.waitForText("#health", text -> text.isEqualTo("clients are affected"));

            assertThat(page.readText("#partitions .stable").lines()).hasSize(36);
            assertThat(page.readText("#partitions .canary")).isEqualTo("p0-0 · <b>\"8");
            assertThat(page.readText("#partitions .ejected")).isEqualTo("p9-1 · slow");
            assertThat(page.readText("#partitions .disconnected")).isEqualTo("p7-0 · down\np7-1 · down");
            assertThat(page.readText(".unavailable h3")).isEqualTo("p7");
            assertThat(page.readText(".savedFraction strong")).isEqualTo("80%");
            assertThat(page.readText("#problems"))
                    .contains("scores of model dwell_time only from p3, p11, p15, p19", "lost the registry");
            assertThat(page.readText("#rollouts")).contains("<b>\"8", "1 of 10 leaves");
            assertThat(page.readText("body")).doesNotContain("NaN", "undefined", "null");
            assertThat(page.readText("b")).isEmpty();
            for (String scheme : List.of("light", "dark")) {
                page.selectColorScheme(scheme);
                page.saveScreenshot(Path.of("target/status-page-" + scheme + ".png"));
                assertThat(page.evaluateScript(MIN_CONTRAST_SCRIPT).asDouble())
                        .as("contrast in the %s scheme", scheme)
                        .isGreaterThanOrEqualTo(4.5);
            }
        }
    }
}
