/** The feature store interface, and its SQLite and Valkey or Redis backends. */
@NullMarked
package io.trimfan.store;

import org.jspecify.annotations.NullMarked;
