package io.trimfan.root.status;

/** Something that is wrong, and what it means for clients, in whole sentences. */
public record Problem(Severity severity, String text) {
    /** Worst first. */
    public enum Severity {
        /** Clients lose scores or calls. */
        LOSS,
        /** Clients lose nothing yet, too little for an alert, or only by their own mistakes. */
        WARNING
    }
}
