package io.trimfan.root.engine;

/** How a frame gets a signature's features to a leaf. */
enum FrameForm {
    /** Names the candidate rows that the leaf holds. */
    RESIDENT,
    /** Has every column of the signature. */
    PLAIN,
    /** Has every column that the root knows, as the last resend or with trimming off. */
    UNTRIMMED
}
