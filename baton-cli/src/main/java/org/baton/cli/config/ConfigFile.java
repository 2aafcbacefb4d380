package org.baton.cli.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * A TOML file that supplies a command's options: the key {@code name} is the option {@code --name},
 * so a setting has no second definition. The command line overrides the file.
 */
public final class ConfigFile {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Pattern OPTION_NAME = Pattern.compile("(?<!\\S)--[a-z][a-z0-9-]*");

  private final Path file;
  private final CommandSpec command;
  private final List<String> excludedOptions;
  private final Map<OptionSpec, Integer> lineNumbers = new HashMap<>();

  private ConfigFile(Path file, CommandSpec command, List<String> excludedOptions) {
    this.file = file;
    this.command = command;
    this.excludedOptions = excludedOptions;
  }

  /**
   * Sets the options of {@code command}, whose command line has been parsed, from {@code file}.
   *
   * @param excludedOptions the options that only the command line may set
   * @throws IllegalArgumentException with the line and the cause of the first error
   */
  public static ConfigFile applyTo(CommandSpec command, Path file, List<String> excludedOptions)
      throws IOException {
    var config = new ConfigFile(file, command, excludedOptions);
    TomlTable table = config.parseTable();
    for (Map.Entry<String, Object> entry : table.entrySet()) {
      int lineNumber =
          Objects.requireNonNull(table.inputPositionOf(List.of(entry.getKey()))).line();
      config.applyEntry(entry.getKey(), entry.getValue(), lineNumber);
    }
    return config;
  }

  /** Replaces each {@code --option} in {@code message} that this file set by its key and line. */
  public String addLocations(String message) {
    return file
        + ": "
        + OPTION_NAME
            .matcher(message)
            .replaceAll(match -> Matcher.quoteReplacement(describeOption(match.group())));
  }

  private String describeOption(String name) {
    OptionSpec option = command.findOption(name);
    if (option == null || isOnCommandLine(option)) {
      return name;
    }
    Integer lineNumber = lineNumbers.get(option);
    return name.substring(2) + (lineNumber == null ? "" : " (line " + lineNumber + ")");
  }

  private String readText() throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES || !Files.isRegularFile(file)) {
      throw new IOException(
          file + " is not a regular file of at most " + MAX_FILE_BYTES + " bytes");
    }
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8, which TOML requires", e);
    }
  }

  private TomlTable parseTable() throws IOException {
    TomlParseResult table = Toml.parse(readText());
    if (table.hasErrors()) {
      TomlParseError error = table.errors().getFirst();
      throw createError(
          error.position().line(),
          "invalid TOML: " + error.getMessage() + ". A line has the form key = \"value\"");
    }
    return table;
  }

  private void applyEntry(String key, Object value, int lineNumber) {
    List<Object> values = value instanceof TomlArray array ? array.toList() : List.of(value);
    if (values.stream().anyMatch(item -> item instanceof TomlTable || item instanceof TomlArray)) {
      throw createError(lineNumber, "'" + key + "' is a table or a nested array; no setting is");
    }
    OptionSpec option = findOption(key, lineNumber);
    Integer earlierLineNumber = lineNumbers.put(option, lineNumber);
    if (earlierLineNumber != null) {
      throw createError(lineNumber, key + " is already set on line " + earlierLineNumber);
    }
    if (value instanceof TomlArray && !option.isMultiValue()) {
      throw createError(lineNumber, key + " takes one value, not an array");
    }
    try {
      Object converted = values.isEmpty() ? List.of() : convertValues(option, values);
      if (!isOnCommandLine(option)) {
        option.setValue(converted);
      }
    } catch (ParameterException e) {
      String cause = String.valueOf(e.getMessage()).replaceFirst("^Invalid value for .*?: ", "");
      throw createError(lineNumber, key + ": " + cause);
    }
  }

  private OptionSpec findOption(String key, int lineNumber) {
    String name = "--" + key.toLowerCase(Locale.ROOT).replace('_', '-');
    OptionSpec option = command.optionsMap().get(name);
    if (option == null) {
      List<String> suggestions =
          new UnmatchedArgumentException(command.commandLine(), List.of(name))
              .getSuggestions().stream()
                  .filter(suggestion -> !excludedOptions.contains(suggestion))
                  .map(suggestion -> suggestion.substring(2))
                  .toList();
      String hint =
          suggestions.isEmpty() ? "" : "; similar keys: " + String.join(", ", suggestions);
      throw createError(lineNumber, "unknown key '" + key + "'" + hint);
    }
    if (excludedOptions.contains(name)) {
      throw createError(lineNumber, name + " is valid only on the command line");
    }
    return option;
  }

  /** Picocli exposes its converters only through parsing, so this parses a copy of the option. */
  private Object convertValues(OptionSpec option, List<Object> values) {
    String name = option.longestName();
    OptionSpec copy =
        OptionSpec.builder(name)
            .type(option.type())
            .auxiliaryTypes(option.auxiliaryTypes())
            .converters(option.converters())
            .splitRegex(option.splitRegex())
            .arity("1")
            .build();
    new CommandLine(CommandSpec.create().addOption(copy))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Path.class, this::resolvePath)
        .parseArgs(values.stream().map(value -> name + "=" + value).toArray(String[]::new));
    return copy.getValue();
  }

  private Path resolvePath(String path) {
    if (path.isBlank() || path.startsWith("~")) {
      throw new TypeConversionException(
          "'" + path + "' is neither an absolute path nor one relative to the file");
    }
    return file.toAbsolutePath().resolveSibling(path);
  }

  private boolean isOnCommandLine(OptionSpec option) {
    return command.commandLine().getParseResult().hasMatchedOption(option);
  }

  private IllegalArgumentException createError(int lineNumber, String cause) {
    return new IllegalArgumentException(file + ", line " + lineNumber + ": " + cause);
  }
}
