package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Commands.runCommand;

import io.trimfan.systemtest.blackbox.Commands;
import io.trimfan.systemtest.blackbox.Network;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A node's own file system, in memory, and one earlier copy of its data. */
final class Disk {
    /** What happens to a file. */
    enum Damage {
        FLIPPED_BIT,
        ZEROED_BLOCK,
        TRUNCATION,
        DELETION
    }

    private static final int BLOCK_BYTES = 4096;

    private final Path mountPoint;
    private final Path copy;

    /** The files are under the private /run of {@link Network}, so they vanish when the check exits. */
    Disk(String name) {
        mountPoint = Path.of("/run/disks", name);
        copy = Path.of("/run/disks", name + "-copy");
        runCommand("mkdir -p", mountPoint, copy);
        runCommand("mount -t tmpfs -o size=1g tmpfs", mountPoint);
    }

    Path getDataDirectory() {
        return mountPoint.resolve("data");
    }

    /** The node must be paused or stopped. */
    void saveCopy() {
        replaceDirectory(getDataDirectory(), copy);
    }

    /** Replaces this disk's data with the last copy of {@code source}, which is empty if none was saved. */
    void restoreCopy(Disk source) {
        replaceDirectory(source.copy, getDataDirectory());
    }

    /** Whether Ratis's state machine directory, {@code raft/GROUP/sm}, has a snapshot. */
    boolean hasSnapshot() {
        try (Stream<Path> paths = Files.walk(getDataDirectory().resolve("raft"), 3)) {
            return paths.anyMatch(path -> path.getParent().endsWith("sm"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void eraseData() {
        runCommand("rm -rf", getDataDirectory());
    }

    void fillFreeSpace() {
        // The command ends by failing with ENOSPC.
        Commands.tryProcess(new ProcessBuilder("cat", "/dev/zero")
                .redirectOutput(Redirect.appendTo(mountPoint.resolve("filler").toFile())));
    }

    void releaseFreeSpace() {
        runCommand("rm", mountPoint.resolve("filler"));
    }

    /** Damages a random file that is not empty, and returns its relative path. */
    Path damageFile(Damage damage, RandomGenerator random) {
        try (Stream<Path> paths = Files.find(
                getDataDirectory(),
                Integer.MAX_VALUE,
                (_, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
            List<Path> files = paths.sorted().toList();
            // Choosing the directory first keeps the many table files from hiding the few others.
            List<Path> directories =
                    files.stream().map(Path::getParent).distinct().toList();
            Path directory = directories.get(random.nextInt(directories.size()));
            List<Path> siblings = files.stream()
                    .filter(path -> path.getParent().equals(directory))
                    .toList();
            Path file = siblings.get(random.nextInt(siblings.size()));
            applyDamage(file, damage, random);
            return getDataDirectory().relativize(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void applyDamage(Path path, Damage damage, RandomGenerator random) throws IOException {
        byte[] content = Files.readAllBytes(path);
        // A log segment ends in preallocated zeros.
        int usedLength = content.length;
        while (usedLength > 1 && content[usedLength - 1] == 0) {
            usedLength--;
        }
        int offset = random.nextInt(usedLength);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            switch (damage) {
                case FLIPPED_BIT -> file.write(content[offset] ^ (1 << random.nextInt(Byte.SIZE)));
                case ZEROED_BLOCK -> file.write(new byte[Math.min(BLOCK_BYTES, usedLength - offset)]);
                case TRUNCATION -> file.setLength(offset);
                case DELETION -> Files.delete(path);
            }
        }
    }

    private static void replaceDirectory(Path source, Path destination) {
        runCommand("rm -rf", destination);
        runCommand("cp -a", source, destination);
    }
}
