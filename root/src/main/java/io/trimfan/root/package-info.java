/** The root process: assembles the client API, the scoring engine, the registry and the store. */
@NullMarked
package io.trimfan.root;

import org.jspecify.annotations.NullMarked;
