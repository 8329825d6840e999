/** The operations that change the registry. Each is atomic and idempotent. */
@NullMarked
package io.trimfan.registry.admin;

import org.jspecify.annotations.NullMarked;
