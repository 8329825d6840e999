package io.trimfan.core.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.assertj.core.api.AbstractStringAssert;
import org.jspecify.annotations.Nullable;

/** Headless Chromium, driven through its DevTools protocol. It can reach only 127.0.0.1. */
public final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** One tab. Arguments named {@code selector} are CSS selectors. */
    public final class Page {
        private final String sessionId;

        private Page(String sessionId) {
            this.sessionId = sessionId;
        }

        /** Returns the visible text of all matching elements, one per line. */
        public String readText(String selector) {
            return evaluateScript("""
                    [...document.querySelectorAll(%s)].filter(element => element.checkVisibility())
                        .map(element => element.innerText ?? element.textContent).join("\\n")""".formatted(quoteText(selector))).asText();
        }

        public void waitForText(String selector, Consumer<AbstractStringAssert<?>> assertion) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() ->
                            assertion.accept(assertThat(readText(selector)).as(selector)));
        }

        /** Types {@code text} into a field, and presses Enter. */
        public void submitText(String selector, String text) {
            evaluateScript("document.querySelector(%s).focus()".formatted(quoteText(selector)));
            sendCommand(sessionId, "Input.insertText", Map.of("text", text));
            sendCommand(sessionId, "Input.dispatchKeyEvent", Map.of("type", "keyDown", "key", "Enter", "text", "\r"));
        }

        /** {@code scheme} is light or dark. */
        public void selectColorScheme(String scheme) {
            sendCommand(
                    sessionId,
                    "Emulation.setEmulatedMedia",
                    Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", scheme))));
        }

        @CanIgnoreReturnValue
        public JsonNode evaluateScript(String script) {
            JsonNode result =
                    sendCommand(sessionId, "Runtime.evaluate", Map.of("expression", script, "returnByValue", true));
            assertThat(result.has("exceptionDetails")).as("%s", result).isFalse();
            return result.at("/result/value");
        }

        public void saveScreenshot(Path file) throws IOException {
            JsonNode result = sendCommand(sessionId, "Page.captureScreenshot", Map.of("captureBeyondViewport", true));
            Files.write(file, Base64.getDecoder().decode(result.path("data").asText()));
        }
    }

    private final class ResponseListener implements WebSocket.Listener {
        private final StringBuilder text = new StringBuilder();

        @Override
        public @Nullable CompletionStage<?> onText(WebSocket source, CharSequence part, boolean last) {
            text.append(part);
            if (last) {
                JsonNode message = Json.parse(text.toString().getBytes(UTF_8), JsonNode.class, "a DevTools message");
                text.setLength(0);
                CompletableFuture<JsonNode> response =
                        pendingResponses.remove(message.path("id").asInt());
                if (response != null) {
                    response.complete(message);
                }
            }
            source.request(1);
            return null;
        }
    }

    private final Map<Integer, CompletableFuture<JsonNode>> pendingResponses = new ConcurrentHashMap<>();
    private final HttpClient client = HttpClient.newHttpClient();
    private final Process process;
    private final WebSocket socket;
    private int commandCount;

    /** Skips the test if Chromium is not installed. */
    public Browser(Path profileDirectory) throws IOException {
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
                "--user-data-dir=" + profileDirectory,
                "--window-size=1400,900",
                "--remote-debugging-port=0");
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox"); // Chromium's sandbox refuses to start as root.
        }
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            List<String> portAndPath = await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(
                            () -> Files.readAllLines(profileDirectory.resolve("DevToolsActivePort")),
                            lines -> lines.size() == 2);
            socket = client.newWebSocketBuilder()
                    .buildAsync(URI.create("ws://127.0.0.1:" + String.join("", portAndPath)), new ResponseListener())
                    .join();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Opens a window, because a background tab's timers are throttled. */
    public Page openPage(URI uri) {
        JsonNode target = sendCommand(null, "Target.createTarget", Map.of("url", uri.toString(), "newWindow", true));
        JsonNode session = sendCommand(
                null, "Target.attachToTarget", Map.of("targetId", target.path("targetId"), "flatten", true));
        return new Page(session.path("sessionId").asText());
    }

    @CanIgnoreReturnValue
    private synchronized JsonNode sendCommand(@Nullable String sessionId, String method, Map<String, ?> parameters) {
        var message = Json.MAPPER.createObjectNode().put("id", ++commandCount).put("method", method);
        if (sessionId != null) {
            message.put("sessionId", sessionId);
        }
        CompletableFuture<JsonNode> response = new CompletableFuture<>();
        pendingResponses.put(commandCount, response);
        socket.sendText(
                        message.set("params", Json.MAPPER.valueToTree(parameters))
                                .toString(),
                        true)
                .join();
        JsonNode answer = response.orTimeout(TIMEOUT.toSeconds(), SECONDS).join();
        assertThat(answer.has("error")).as("%s: %s", method, answer).isFalse();
        return answer.path("result");
    }

    private static String quoteText(String text) {
        return new String(Json.toBytes(text), UTF_8);
    }

    /** Returns once no process writes to the profile directory any more. */
    @Override
    public void close() {
        client.shutdownNow();
        List<ProcessHandle> processes = Lists.newArrayList(process.toHandle());
        process.descendants().forEach(processes::add);
        processes.forEach(ProcessHandle::destroyForcibly);
        process.onExit().join();
    }
}
