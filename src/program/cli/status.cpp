#include "admin/flag_rates.h"
#include "admin/survey_text.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cluster/registry.h"
#include "gateway/gateway.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory, gateway;
  bool json = false;
  Duration wait{};
};

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::Option_group* subject = app.add_option_group("Subject");
  CLI::Option* directory = subject->add_option("--dir", options->directory, "The cluster's directory");
  subject->add_option("--gateway", options->gateway,
                      "A running gateway's TOML file, to ask after its senders");
  subject->require_option(1);
  app.add_flag("--json", options->json, "Print JSON");
  const CLI::Option* wait =
      add_seconds(app, "--wait", options->wait,
                  "Wait up to this many seconds until any one node may stop, or exit with 1")
          ->needs(directory);
  return [options, wait] {
    if (!options->gateway.empty()) {
      fmt::print("{}", gateway::ask_status(options->gateway, options->json));
      return 0;
    }
    const cluster::Directory home(options->directory);
    link::OperatorClient client(home);
    admin::Survey survey = admin::survey_until(
        client, options->wait, [](const admin::Survey& each) { return each.shut_out || each.is_settled(); });
    if (survey.shut_out) throw Error("{}", link::kShutOut);
    survey.flags = admin::recent_flags(client, survey);
    survey.unpublished = cluster::Registry(home, *survey.cluster).unlisted();
    fmt::print("{}", options->json ? admin::status_json(survey) : admin::status_text(survey));
    return wait->empty() || survey.is_settled() ? 0 : 1;
  };
}

const Command kStatus{"status", "Say who serves each segment, what is stuck, and what to do", declare};

}  // namespace
}  // namespace harborline::cli
