#include <fmt/format.h>

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "console/server.h"

namespace harborline::cli {
namespace {

struct Arguments {
  std::filesystem::path directory;
  console::Offer offer;
  console::Listening listening;
};

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  add_directory(app, arguments->directory);
  app.add_option("--port", arguments->listening.port, "The port, or 0 for any that is free")
      ->check(CLI::Range(0, 65535))
      ->capture_default_str();
  app.add_option("--listen", arguments->listening.address,
                 "The address. Beyond loopback, put a TLS proxy in front")
      ->capture_default_str();
  app.add_option("--archive", arguments->offer.archive, "An incident archive, for a time slider");
  app.add_option("--owner", arguments->offer.owner,
                 "Serve a fleet's owner: only the list of this group's vehicles")
      ->excludes("--archive");
  return [arguments] {
    console::serve(
        cluster::Directory(arguments->directory), arguments->offer, arguments->listening,
        [&](const std::string& url) {
          fmt::print("{}\n", url);
          std::fflush(stdout);
          fmt::print(stderr, "Open that address in a browser. Whoever has it can {} until you stop this.\n",
                     arguments->offer.owner.empty() ? "act as this operator" : "see that group's vehicles");
        });
    return 0;
  };
}

const Command kConsole("console", "Serve the operator's console to a browser", declare);

}  // namespace
}  // namespace harborline::cli
