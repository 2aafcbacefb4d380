# The layers of the core

## Problem

Sixteen packages of `baton-core` formed one cycle, because `node` held both the wiring and the service interfaces. `member`, `archive` and `delivery` each had several jobs.

## Options

| Option | Result |
| --- | --- |
| Move only `NodeStack` and its helpers | A review had counted a remaining cycle of 15 |
| Move the interfaces and their records to `service`, and split by side | Chosen. A script listed the upward imports and cycles of each trial mapping, before any file moved. The first mapping left five upward edges between packages, and one cycle |
| Maven modules for the layers | Not tried. A test enforces the same, without five more artifacts |

The block format, the slots and the credit are used by both sides, so they became contracts of their own. `memory` imports nothing, and `Platform` returns it, so it is in the base layer and not
in storage. One constant moved, from `Deployment` to `FixedModule`. The compiler's tree API found the 283 declarations that had to become public.

## What went wrong

- `schema.txt` names a nested record by its outer class, so renaming `RecoveryLog` looked like an incompatible change. The bytes were equal.
- The planted bugs name source files by path, which no compiler checks. They were broken for ten minutes.

## A member's class path

A separate Maven module for the tools would need a second entry point, or a service lookup for the subcommands. The command already builds only the named subcommand, so the launcher just leaves
the tools' jars out for `member`. The ahead-of-time cache is trained on that shorter path, because the JVM accepts a cache only if its path is a prefix of the actual one.
