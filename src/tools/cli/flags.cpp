#include "cli/command.h"
#include "cli/operator_options.h"

namespace harborline::cli {
namespace {

struct Arguments : OperatorOptions {
  std::string vehicle;
  bool open_only = false;
  std::string flag;
  std::string reason;
};

int list(const Arguments& arguments, console::Desk& desk, console::Presenter& presenter) {
  const VehicleId vehicle = desk.vehicle_named(arguments.vehicle);
  const auto wanted = [&](const console::LedgerFlag& flag) {
    return (arguments.vehicle.empty() || flag.record.vehicle == vehicle) &&
           !(arguments.open_only && flag.clearance);
  };
  return arguments.print(presenter.flags(desk.ledger(), wanted), console::flags_table);
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.require_subcommand(1);
  CLI::App* listing = app.add_subcommand("list", "List the flags, newest first");
  listing->add_option("--vehicle", arguments->vehicle, "Only this vehicle's");
  listing->add_flag("--open", arguments->open_only, "Only those not cleared");
  CLI::App* showing = app.add_subcommand("show", "Show a flag's evidence");
  showing->add_option("flag", arguments->flag, "Its id, such as v17-1")->required();
  CLI::App* clearing = app.add_subcommand("clear", "Clear all of a vehicle's flags, on the record");
  clearing->add_option("flag", arguments->flag, "The id of its latest flag, such as v17-2")->required();
  clearing->add_option("--reason", arguments->reason, "Why, for the record")->required();
  for (CLI::App* command : {listing, showing, clearing}) arguments->add_to(*command);

  return [=] {
    console::Desk desk = arguments->desk();
    console::Presenter presenter(desk.city(), desk.registry());
    if (listing->parsed()) return list(*arguments, desk, presenter);
    if (clearing->parsed()) {
      return arguments->print(presenter.dossier(desk.clear(arguments->flag, arguments->reason)),
                              console::dossier_report);
    }
    const auto [flag, clip] = desk.evidence(arguments->flag, desk.ledger());
    return arguments->print(presenter.evidence(flag, clip), console::evidence_report);
  };
}

const Command kFlags("flags", "List, examine or clear flags", declare);

}  // namespace
}  // namespace harborline::cli
