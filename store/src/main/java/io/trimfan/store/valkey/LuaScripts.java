package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A script is sent with every call, because retrying an EVALSHA after NOSCRIPT would reorder a pipeline. */
final class LuaScripts {
    private LuaScripts() {}

    /** Returns the resource {@code name} of this package, without comments and indentation. */
    static byte[] loadScript(String name) {
        try {
            return Resources.readLines(Resources.getResource(LuaScripts.class, name), UTF_8).stream()
                    .map(String::strip)
                    .filter(line -> !line.startsWith("--"))
                    .collect(joining("\n"))
                    .getBytes(UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
