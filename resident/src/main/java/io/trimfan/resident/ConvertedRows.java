package io.trimfan.resident;

import io.trimfan.core.catalog.Signature;

/**
 * Rows in the form in which a table stores them, for another table of the same features. The arrays may be longer than needed, and
 * are valid only during the call that passes them.
 *
 * @param features the features that every row has
 * @param bytes has the rows, with their IDs and revisions, in {@code size} bytes from {@code offset}. They have not been validated.
 */
@SuppressWarnings("ArrayRecordComponent") // A load passes millions of rows; instances are never compared.
public record ConvertedRows(Signature features, int rowCount, int[] ordinals, byte[] bytes, int offset, int size) {}
