# W22: a joiner ignored `archiveMembers`, and O44: spellings in the config file

**Found by** a model-run evaluation of the API. The daemon refused the setting without `--found`, but an embedded joiner and every restart ignored it, and the initial modules too.

| Option | Result |
| --- | --- |
| `join` throws for any such setting, like the daemon | Breaks programs that give all members one configuration, and the founder's own `createRejoinConfig` |
| Check after the admission | One place for joiners and restarts, but each refused start costs the group two epochs |
| Send the settings with the application, and refuse a difference | Chosen. A restart's candidate runs the same check before it enters its generation |

Only values other than the defaults count. The modules count until the first swap, because the group does not remember those it was founded with, and a rejoining founder still sets them.
A memory-only member now refuses `archiveMembers`.

**O44.** An address was any text without spaces before a port, so `tcp://host:1` passed. It must now have no slash. Durations take `d` and the ISO 8601 that `--check` prints, and sizes `Ki`, `Mi` and `Gi`.

**Tests.** `FoundingSettingsTest` and `ConfigFileTest`.
