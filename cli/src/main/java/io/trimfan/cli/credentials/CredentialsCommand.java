package io.trimfan.cli.credentials;

import picocli.CommandLine.Command;

/** {@code trimfan credentials}. */
@Command(
        name = "credentials",
        description = "Create the tokens that protect a cluster.",
        subcommands = GenerateCommand.class)
public final class CredentialsCommand {}
