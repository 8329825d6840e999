package io.trimfan.core.deployment;

import static io.trimfan.core.TrimfanException.invalidArgument;

import java.util.regex.Pattern;

/** The syntax of model names, versions, partitions and node IDs, which appear in registry paths and metric labels. */
public final class Names {
    public static final int MAX_LENGTH = 128;

    private static final Pattern SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._+:-]*");

    private Names() {}

    /** Returns {@code name} if it is valid. {@code description} names it in the error message. */
    public static String checkName(String description, String name) {
        if (name.length() > MAX_LENGTH || !SYNTAX.matcher(name).matches()) {
            throw invalidArgument(
                    "%s '%.200s' must be 1 to %d letters, digits or '._+:-' and start with a letter or digit",
                    description, name, MAX_LENGTH);
        }
        return name;
    }
}
