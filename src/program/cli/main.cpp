#include <fmt/format.h>
#include <sodium.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <map>

#include "base/error.h"
#include "cli/command.h"

namespace harborline::cli {

Command::Command(const char* command_name, const char* command_summary,
                 Action (*declare_options)(CLI::App&)) noexcept
    : name(command_name), summary(command_summary), declare(declare_options) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

namespace {

// Status 1 is left for a verdict, such as a breach that `check` found.
constexpr int kFailed = 2;

// A script's unset variable must not pass for an option that was left out, such as a filter of `flags clear`.
void refuse_empty_values(const CLI::App& app) {
  for (const CLI::Option* option : app.get_options()) {
    if (option->get_type_name() != kTextOrNone && std::ranges::any_of(option->results(), &std::string::empty))
      throw Error("{} was given an empty value", option->get_name());
  }
  for (const CLI::App* part : app.get_subcommands({})) refuse_empty_values(*part);
}

int run(int argc, char** argv) {
  if (sodium_init() < 0) throw Error("libsodium could not start");
  CLI::App app("Fuses vehicles' reports into trust-weighted scenes, and catches the ones that lie.",
               "harborline");
  app.set_version_flag("--version", HARBORLINE_VERSION);
  app.require_subcommand(0, 1);

  auto commands = Command::all();
  std::sort(commands.begin(), commands.end(),
            [](auto* a, auto* b) { return std::string_view(a->name) < b->name; });
  std::map<const CLI::App*, Action> actions;
  for (const Command* command : commands) {
    CLI::App* parser = app.add_subcommand(command->name, command->summary);
    actions[parser] = command->declare(*parser);
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kFailed;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kFailed;
  }
  refuse_empty_values(app);
  return actions.at(app.get_subcommands().front())();
}

}  // namespace
}  // namespace harborline::cli

int main(int argc, char** argv) {
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit is one more way for a disk to be full.
  try {
    const int status = harborline::cli::run(argc, argv);
    if (std::fflush(stdout) != 0) throw std::system_error(errno, std::generic_category(), "standard output");
    return status;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "harborline: %s\n", error.what());
    return harborline::cli::kFailed;
  }
}
