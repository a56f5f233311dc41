#include <csignal>

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "events/relay.h"

namespace harborline::cli {
namespace {

struct Arguments {
  std::filesystem::path directory;
  std::filesystem::path state;
  std::string webhook;
  std::filesystem::path token_file;
  std::filesystem::path mqtt;
  bool history = false;
};

int send(const Arguments& arguments) {
  const events::Receiver receiver = arguments.mqtt.empty()
                                        ? events::webhook(arguments.webhook, arguments.token_file)
                                        : events::mqtt_topic(arguments.mqtt);
  const cluster::Directory directory(arguments.directory);
  require_apart(directory.own_files(), {arguments.state});
  events::Outbox outbox(arguments.state);
  std::signal(SIGPIPE, SIG_IGN);
  events::relay(directory, outbox, arguments.history ? events::History::kSent : events::History::kSkipped,
                receiver, [] { fmt::print(stderr, "following\n"); });
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  add_directory(app, arguments->directory);
  app.add_option("--state", arguments->state,
                 "A file of its own, by which it resumes after a stop or a crash")
      ->required();
  CLI::App* to = app.add_option_group("Receiver")->require_option(1);
  CLI::Option* webhook = to->add_option("--webhook", arguments->webhook, "POST each event to this URL");
  to->add_option("--mqtt", arguments->mqtt, "Publish each event, by this TOML file's `broker` and `topic`");
  app.add_option("--token-file", arguments->token_file, "Send its first line as a bearer token")
      ->needs(webhook);
  app.add_flag("--history", arguments->history,
               "With a new state file, send earlier flags and decisions too");
  return [arguments] { return send(*arguments); };
}

const Command kEvents("events",
                      "Send flags, decisions, losses of weight and alarms to a webhook or an MQTT topic",
                      declare);

}  // namespace
}  // namespace harborline::cli
