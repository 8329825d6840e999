/** The feature store in a SQLite file, for one machine. */
@NullMarked
package io.trimfan.store.sqlite;

import org.jspecify.annotations.NullMarked;
