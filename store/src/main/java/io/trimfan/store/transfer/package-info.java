/** Backups, restores and copies of whole feature stores. */
@NullMarked
package io.trimfan.store.transfer;

import org.jspecify.annotations.NullMarked;
