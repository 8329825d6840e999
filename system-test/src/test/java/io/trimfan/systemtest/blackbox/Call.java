package io.trimfan.systemtest.blackbox;

/** An HTTP call. If no response arrived, {@code status} is 0 and {@code body} describes the error. */
public record Call(String root, long startNanos, long endNanos, int status, String body) {
    public boolean isSuccessful() {
        return status == 200;
    }
}
