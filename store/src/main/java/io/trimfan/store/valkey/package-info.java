/** The feature store in Valkey or Redis. */
@NullMarked
package io.trimfan.store.valkey;

import org.jspecify.annotations.NullMarked;
