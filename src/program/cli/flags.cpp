#include "admin/columns.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "console/checked_ledger.h"
#include "console/decision.h"
#include "console/flag_filter.h"
#include "events/relay.h"

namespace harborline::cli {
namespace {

using console::Json;

struct Arguments : OperatorOptions {
  console::FlagFilter filter;
  std::string vehicle;
  std::string group_by;
  bool follows = false;
  std::filesystem::path state;
  std::string flag;
  std::string out = "-";
  std::vector<std::string> named;
  console::Decision decision;

  void add_filter_to(CLI::App& app) {
    app.add_option("--vehicle", vehicle, "Only this vehicle's");
    app.add_option("--make", filter.fields["make"], "Only those of vehicles of this make");
    app.add_option("--group", filter.fields["group"], "Only those of vehicles of this group");
    app.add_option("--segment", filter.fields["segment"], "Only those raised on this segment");
    app.add_option("--region", filter.fields["region"], "Only those raised in this region");
    app.add_option("--kind", filter.fields["kind"], "Only those of this kind")
        ->check(CLI::IsMember({"hidden", "phantom", "altered"}, CLI::ignore_case));
    app.add_flag("--open", filter.open_only, "Only those that are neither cleared nor worked off");
    app.add_flag("--held", filter.held_only, "Only those that wait for an operator");
    add_period(app, filter.period);
  }
  bool filters() const { return !vehicle.empty() || !filter.is_empty(); }
};

Json chosen_flags(const Arguments& arguments, console::Desk& desk) {
  const console::Ledger ledger = console::checked_ledger(desk);
  const VehicleId vehicle = desk.vehicle_named(arguments.vehicle);
  Json answer = console::Presenter(desk).flags(ledger, [&](const console::LedgerFlag& flag) {
    return arguments.vehicle.empty() || flag.record.vehicle == vehicle;
  });
  if (!arguments.vehicle.empty() && answer["flags"].empty() && !desk.registry().find(vehicle))
    throw Error("the cluster has no vehicle named '{}'", admin::printable(arguments.vehicle));
  std::erase_if(answer["flags"].get_ref<Json::array_t&>(),
                [&](const Json& flag) { return !arguments.filter.accepts(flag); });
  if (answer["flags"].empty()) arguments.filter.require_known(desk);
  return answer;
}

int list(const Arguments& arguments, console::Desk& desk) {
  const Json answer = chosen_flags(arguments, desk);
  if (arguments.group_by.empty()) return arguments.print(answer, console::flags_table);
  return arguments.print(console::grouped_by(arguments.group_by, answer), console::groups_table);
}

// A filter is about flags, so it leaves out the other events.
int follow(const Arguments& arguments, console::Desk& desk) {
  desk.client().require_any_node();
  arguments.filter.require_known(desk);
  const VehicleId vehicle = desk.vehicle_named(arguments.vehicle);
  if (!arguments.vehicle.empty() && !desk.registry().find(vehicle)) desk.dossier(arguments.vehicle);
  const cluster::Directory directory(arguments.directory);
  require_apart(directory.own_files(), {arguments.state});
  OutputFile out("-");
  events::Send print = [&](const std::string& body) {
    const Json event = Json::parse(body);
    if (!arguments.filter.is_empty() && !(event.contains("flag") && arguments.filter.accepts(event["flag"])))
      return;
    if (!arguments.vehicle.empty() && desk.vehicle_named(event.value("vehicle", "")) != vehicle) return;
    out.write((arguments.json ? body : console::event_line(event)) + '\n');
    out.flush();
  };
  events::Outbox outbox(arguments.state);
  events::relay(
      directory, outbox, events::History::kSent, [&] { return print; }, [] {});
}

int show(const Arguments& arguments, console::Desk& desk) {
  const auto [flag, clip] = desk.evidence(arguments.flag, console::checked_ledger(desk));
  return arguments.print(console::Presenter(desk).evidence(flag, clip), console::evidence_report);
}

int export_bundle(const Arguments& arguments, console::Desk& desk) {
  require_apart(cluster::Directory(arguments.directory).own_files(), {arguments.out});
  const console::Ledger ledger = console::checked_ledger(desk);
  const auto [flag, clip] = desk.evidence(arguments.flag, ledger);
  return arguments.print(
      console::Presenter(desk).bundle(ledger, flag, clip),
      [](const Json& bundle) { return console::text_of(bundle, 2) + '\n'; }, arguments.out);
}

// One flag, by its id, is answered with its vehicle's dossier.
int decide_one(const Arguments& arguments, console::Desk& desk) {
  const console::Outcome outcome = console::decide(desk, arguments.decision).front();
  if (!outcome.failure.empty()) throw Error("{}", admin::printable(outcome.flag + ": " + outcome.failure));
  console::FetchedDossier held;
  try {
    held = desk.dossier(outcome.flag.substr(0, outcome.flag.rfind('-')));
  } catch (const Error& error) {
    fmt::print(stderr, "harborline: the decision is on record, but the dossier can't be shown: {}\n",
               admin::printable(error.what()));
    return arguments.print(console::outcomes_of(arguments.decision.kind, {outcome}), console::outcomes_table);
  }
  return arguments.print(console::Presenter(desk).dossier(held), console::dossier_report);
}

int decide(Arguments& arguments, console::Desk& desk) {
  console::Decision& decision = arguments.decision;
  for (const std::string& flag : arguments.named)
    decision.flags.push_back({flag, judge::Firmness::kConfirmed});
  if (decision.flags.empty() != arguments.filters())
    throw Error("give either the flags' ids, or filters such as --make and --segment");
  decision.clears_earlier = !decision.flags.empty();
  if (decision.flags.size() == 1) return decide_one(arguments, desk);
  Json answer = Json::object();
  std::vector<console::Outcome> spared;
  if (decision.flags.empty()) {
    arguments.filter.open_only = true;
    answer = chosen_flags(arguments, desk);
    if (decision.kind == FlagEventKind::kCleared && !answer["silent_regions"].empty()) {
      throw Error(
          "nothing was cleared: some regions did not answer, so it is not known which flags are confirmed. "
          "Clear flags by their ids, or wait for those regions");
    }
    for (const Json& flag : answer["flags"]) {
      if (flag["last_known"] != "confirmed") {
        decision.flags.push_back(
            {flag["id"], console::firmness_named(flag["last_known"].get<std::string>())});
      } else if (decision.kind == FlagEventKind::kCleared) {
        spared.push_back({flag["id"], "it is confirmed as a real lie, so it is cleared only by its id"});
      }
    }
    answer.erase("flags");
  }
  std::vector<console::Outcome> outcomes = console::decide(desk, decision);
  outcomes.insert(outcomes.end(), spared.begin(), spared.end());
  answer.update(console::outcomes_of(decision.kind, outcomes));
  return std::max(arguments.print(answer, console::outcomes_table), answer["failed"] == 0 ? 0 : 1);
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.require_subcommand(1);
  CLI::App* listing = app.add_subcommand("list", "List the flags, held ones first");
  arguments->add_filter_to(*listing);
  listing->add_option("--by", arguments->group_by, "Count them by this instead")
      ->check(CLI::IsMember({"make", "group", "segment", "region", "vehicle"}));
  CLI::Option* following = listing
                               ->add_flag("--follow", arguments->follows,
                                          "Print flags, decisions, losses of weight and alarms as they come")
                               ->excludes("--by");
  listing->add_option("--state", arguments->state, "A file by which --follow resumes where it stopped")
      ->needs(following);
  CLI::App* showing = app.add_subcommand("show", "Show a flag's evidence");
  CLI::App* exporting = app.add_subcommand("export", "Write all that bears on a flag as one JSON file");
  exporting->add_option("--out", arguments->out, "The file to write")->capture_default_str();
  for (CLI::App* command : {showing, exporting})
    command->add_option("flag", arguments->flag, "Its id, such as v17-1")->required();
  for (CLI::App* command : {listing, showing, exporting}) arguments->add_to(*command);

  const auto add_verb = [&](const char* verb, FlagEventKind kind, const char* summary) {
    CLI::App* command = app.add_subcommand(verb, summary);
    command->add_option("flags", arguments->named, "Their ids, such as v17-2. Or choose by filters");
    command->add_option("--reason", arguments->decision.reason, "Why, for the record")->required();
    arguments->add_filter_to(*command);
    arguments->add_to(*command);
    command->callback([arguments, kind] { arguments->decision.kind = kind; });
  };
  add_verb("confirm", FlagEventKind::kConfirmed, "Record that the lies were real, and hold the flags");
  add_verb("hold", FlagEventKind::kHeld, "Keep flags from being worked off by good driving");
  add_verb("clear", FlagEventKind::kCleared,
           "Clear all of a vehicle's flags: name its latest, and any that are confirmed");

  return [=] {
    console::Desk desk = arguments->desk();
    arguments->filter.fit_to(desk.city());
    if (listing->parsed()) return (arguments->follows ? follow : list)(*arguments, desk);
    if (exporting->parsed()) return export_bundle(*arguments, desk);
    return showing->parsed() ? show(*arguments, desk) : decide(*arguments, desk);
  };
}

const Command kFlags("flags", "List, examine, confirm, hold or clear flags", declare);

}  // namespace
}  // namespace harborline::cli
