package io.trimfan.core.change;

import org.jspecify.annotations.Nullable;

/**
 * What a read sees of an entity.
 *
 * @param row the encoded groups that have not expired, or null if there are none
 * @param ttlMillis the time until the first of them expires or, without a row, until the store forgets the entity's deletion.
 *     It is {@link StoredEntity#NEVER} if there is no such group or deletion.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record LiveRow(byte @Nullable [] row, long ttlMillis) {}
