/** {@code trimfan store}: one Valkey or Redis process with safe settings, and its supervisor. */
@NullMarked
package io.trimfan.launcher.store;

import org.jspecify.annotations.NullMarked;
