package io.trimfan.core;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Links functions of the C library. */
public final class NativeFunctions {
    private NativeFunctions() {}

    @SuppressWarnings("restricted") // Every trimfan JVM runs with --enable-native-access.
    public static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
