/** Commands that create credentials. */
@NullMarked
package io.trimfan.cli.credentials;

import org.jspecify.annotations.NullMarked;
