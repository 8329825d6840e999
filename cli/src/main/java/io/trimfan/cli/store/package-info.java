/** The commands that run and administer a Valkey or Redis feature store. */
@NullMarked
package io.trimfan.cli.store;

import org.jspecify.annotations.NullMarked;
