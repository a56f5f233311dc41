#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <string>
#include <vector>

namespace harborline::cli {

// Runs a parsed command, and returns the exit status. It throws Error for a fault that the user can mend.
using Action = std::function<int()>;

// The type of an option for which an empty value means none. Any other option refuses one.
inline constexpr const char* kTextOrNone = "TEXT|''";

// A subcommand. Each file in this folder defines its own at namespace scope, which registers it.
struct Command {
  // `declare` adds the options, and returns what to run once they are parsed.
  Command(const char* command_name, const char* command_summary,
          Action (*declare_options)(CLI::App&)) noexcept;

  static std::vector<const Command*>& all();

  const char* name;
  const char* summary;
  Action (*declare)(CLI::App&);
};

}  // namespace harborline::cli
