#include "cli/command.h"
#include "cli/operator_options.h"

namespace harborline::cli {
namespace {

struct Arguments : OperatorOptions {
  std::string vehicle;
};

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("vehicle", arguments->vehicle, "Its enrolled name")->required();
  arguments->add_to(app);
  return [arguments] {
    console::Desk desk = arguments->desk();
    const console::FetchedDossier held = desk.dossier(arguments->vehicle);
    return arguments->print(console::Presenter(desk).dossier(held), console::dossier_report);
  };
}

const Command kDossier("dossier", "Show what is known of a vehicle", declare);

}  // namespace
}  // namespace harborline::cli
