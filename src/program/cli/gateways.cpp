#include "binding/gateways.h"

#include "cli/command.h"
#include "cli/outcome.h"
#include "cluster/revocations.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  binding::GatewayApplication application;
  std::filesystem::path senders;
  std::filesystem::path folder;
  bool force = false;
  Outcome outcome;
};

nlohmann::ordered_json json_of(const cluster::Gateway& gateway) {
  return {{"name", gateway.name},
          {"vehicles", gateway.vehicles.size()},
          {"group", gateway.group ? nlohmann::ordered_json(*gateway.group) : nullptr},
          {"revoked", gateway.is_revoked}};
}

int add(Options& options) {
  if (!options.senders.empty())
    options.application.senders = convert::read_senders(options.senders, convert::Ids::kOptional);
  const auto [gateway, published, files] =
      binding::add_gateway(cluster::Directory(options.directory), options.application, options.folder);
  Outcome& outcome = options.outcome;
  outcome.published(published);
  outcome["gateway"] = json_of(gateway);
  outcome["files"] = files;
  outcome.say(fmt::format("{} speaks for {}.", gateway.name, binding::description_of(gateway)));
  if (gateway.group && gateway.vehicles.size() > 1)
    outcome.say(
        "They are one witness, and can't verify or accuse each other. If whoever runs this gateway is "
        "trusted not to speak for them, give --independent.");
  for (const auto& file : files) outcome.say(fmt::format("Wrote {}.", file.string()));
  const auto& history = published.cluster->history;
  return outcome.print(history.back().kind == cluster::kGatewayNarrowed ? revocation_status(published) : 0);
}

int list(Options& options) {
  link::OperatorClient client{cluster::Directory(options.directory)};
  client.require_accepted();
  std::vector<cluster::Gateway> gateways;
  for (const auto cluster = client.cluster(); const auto& [key, gateway] : cluster->gateways)
    gateways.push_back(gateway);
  std::ranges::stable_sort(gateways, {}, &cluster::Gateway::name);
  options.outcome["gateways"] = nlohmann::ordered_json::array();
  for (const cluster::Gateway& gateway : gateways) {
    options.outcome["gateways"].push_back(json_of(gateway));
    options.outcome.say(fmt::format("{}: {}", gateway.name, binding::description_of(gateway)));
  }
  return options.outcome.print();
}

int revoke(Options& options) {
  admin::Publication next{cluster::Directory(options.directory)};
  binding::revoke_gateway(next, options.application.name);
  const admin::Published published =
      next.publish(options.force ? admin::Risk::kAccept : admin::Risk::kRefuse);
  options.outcome.published(published);
  return options.outcome.print(revocation_status(published));
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  binding::GatewayApplication& application = options->application;
  app.require_subcommand(1);
  CLI::App* adding = app.add_subcommand(
      "add", "Give a gateway a key that speaks for these vehicles, or change which they are");
  CLI::App* whom = adding->add_option_group("For whom")->require_option(1);
  whom->add_option("--senders", options->senders,
                   "All its vehicles: an enrolment CSV, with the columns of `convert`");
  whom->add_flag("--no-senders")->description("It only passes on unbound senders, and scenes");
  CLI::Option* group = adding->add_option(
      "--group", application.group, "The one group of its vehicles (default: theirs, or the gateway's name)");
  adding
      ->add_flag("--independent", application.independent,
                 "Its vehicles keep their own groups, as behind a city's gateway")
      ->excludes(group);
  adding->add_option("--out", options->folder, "The folder for NAME.key and NAME.bindings")->required();
  CLI::App* revoking =
      app.add_subcommand("revoke", "Shut out a gateway's key. Its vehicles keep their dossiers");
  revoking->add_flag("--force", options->force, "Even while most nodes are silent");
  for (CLI::App* parser : {adding, revoking})
    parser->add_option("name", application.name, "The gateway")->required();
  for (CLI::App* parser : {adding, revoking, app.add_subcommand("list", "Name the gateways")}) {
    add_directory(*parser, options->directory);
    options->outcome.add_to(*parser);
  }
  return [options, adding, revoking] {
    if (adding->parsed()) return add(*options);
    return revoking->parsed() ? revoke(*options) : list(*options);
  };
}

const Command kGateways{"gateways", "Add, list and revoke the gateways that may carry standard messages",
                        declare};

}  // namespace
}  // namespace harborline::cli
