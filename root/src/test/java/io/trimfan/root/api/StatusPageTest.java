package io.trimfan.root.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.trimfan.core.testing.Programs;
import io.trimfan.node.Credentials;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders the page in headless Chromium, and leaves a screenshot in target/status-page.png. */
class StatusPageTest {
    @TempDir
    Path directory;

    @Test
    void pageShowsReplicasRolloutsAndTraffic() throws Exception {
        try (ApiFixture api = new ApiFixture(directory, Credentials.NONE)) {
            api.service.status = SampleStatus.createStatus("<b>\"8");
            String page = renderPage(api.getUri("/"), Path.of("target/status-page.png"));
            String grid = page.substring(page.indexOf("id=\"partitions\""), page.indexOf("id=\"rollouts\""));

            Multiset<String> classes = HashMultiset.create();
            Pattern.compile("class=\"(.*?)\"").matcher(grid).results().forEach(match -> classes.add(match.group(1)));
            assertThat(classes.count("chip stable")).isEqualTo(36);
            assertThat(classes.count("chip canary")).isOne();
            assertThat(classes.count("chip ejected")).isOne();
            assertThat(classes.count("chip disconnected")).isEqualTo(2);
            assertThat(classes.count("partition unavailable")).isOne();
            assertThat(page).contains(">80%<", ">9.5 ms<", ">99.9%<", "canary on 1 of 10 leaves", "registry lost");
            assertThat(page).contains("<h3>&lt;b&gt;\"8</h3>").doesNotContain("</b>", "NaN", "undefined");
        }
    }

    @Test
    void pageAsksForTokenWhenRootHasCredentials() throws Exception {
        try (ApiFixture api = new ApiFixture(directory, Credentials.generate(null))) {
            assertThat(renderPage(api.getUri("/"), directory.resolve("login.png")))
                    .contains("<form id=\"login\" class=\"panel\">")
                    .doesNotContain("dwell_time");
        }
    }

    private String renderPage(URI uri, Path screenshot) throws Exception {
        Programs.assumeOnPath("chromium");
        List<String> command = Lists.newArrayList(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("profile"),
                "--window-size=1400,1100",
                "--virtual-time-budget=3500",
                "--dump-dom",
                "--screenshot=" + screenshot.toAbsolutePath(),
                uri.toString());
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox"); // Chromium's sandbox refuses to start as root.
        }
        return Programs.runProgram(new ProcessBuilder(command));
    }
}
