/** The methods of the client API, with their arguments, limits and errors, independent of the protocol. */
@NullMarked
package io.trimfan.root.api.call;

import org.jspecify.annotations.NullMarked;
