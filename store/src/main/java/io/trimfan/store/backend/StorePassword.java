package io.trimfan.store.backend;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.trimfan.node.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where the servers and clients of a store find its password. */
public final class StorePassword {
    public static final String VARIABLE = "TRIMFAN_FEATURE_STORE_PASSWORD";

    private StorePassword() {}

    /** Reads {@code passwordFile}, or without one {@link #VARIABLE}. Returns the empty string for no password, as for an empty path. */
    public static String readPassword(@Nullable Path passwordFile) {
        if (passwordFile == null) {
            return Strings.nullToEmpty(System.getenv(VARIABLE));
        }
        if (passwordFile.toString().isEmpty()) {
            return "";
        }
        SecretFiles.checkPermissions(passwordFile);
        try {
            return CharMatcher.anyOf("\r\n").trimTrailingFrom(Files.readString(passwordFile));
        } catch (IOException e) {
            throw invalidArgument("cannot read password_file=%s: %s", passwordFile, e);
        }
    }
}
