package io.trimfan.cli.cluster;

/** Formats values for the shell commands that the CLI suggests. */
final class ShellWords {
    private ShellWords() {}

    static String quoteWord(Object value) {
        String text = value.toString();
        return text.matches("[\\w@/.:=-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }
}
