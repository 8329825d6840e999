package io.trimfan.node;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files that hold tokens or keys. Group access is allowed, because Kubernetes mounts secrets with it. */
public final class SecretFiles {
    private SecretFiles() {}

    public static void checkPermissions(Path file) {
        Set<PosixFilePermission> permissions;
        try {
            permissions = Files.getPosixFilePermissions(file);
        } catch (IOException e) {
            throw describeReadFailure(file, e);
        }
        if (permissions.contains(OTHERS_READ) || permissions.contains(OTHERS_WRITE)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "%s holds secrets but every user can access it (%s); run: chmod 600 %s",
                    file,
                    PosixFilePermissions.toString(permissions),
                    file);
        }
    }

    static byte[] readFile(Path file) {
        checkPermissions(file);
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw describeReadFailure(file, e);
        }
    }

    /** Creates {@code file} with mode 600 before any content is in it. Never overwrites. */
    static void createFile(Path file, byte[] content) {
        try {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.write(file, content);
        } catch (FileAlreadyExistsException e) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, e, "%s already exists and was not overwritten", file);
        } catch (IOException e) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, e, "cannot write %s: %s", file, e);
        }
    }

    private static TrimfanException describeReadFailure(Path file, IOException cause) {
        return cause instanceof NoSuchFileException
                ? new TrimfanException(Code.NOT_FOUND, cause, "%s does not exist", file)
                : new TrimfanException(Code.FAILED_PRECONDITION, cause, "cannot read %s: %s", file, cause);
    }
}
