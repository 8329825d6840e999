/** The options of a store node. */
@NullMarked
package io.trimfan.storeserver.config;

import org.jspecify.annotations.NullMarked;
