package io.trimfan.transport;

/** A listener whose link a server may move to a less busy thread. The link's scheduler follows it. */
public interface MovableLinkListener extends LinkListener {
    /** Called on the old thread. Must cancel every scheduled task. The next call is {@link #onThreadEntry} or {@link #onClose}. */
    void onThreadExit();

    /** Called on the new thread. */
    void onThreadEntry();
}
