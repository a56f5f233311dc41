#include <absl/strings/str_replace.h>

#include "admin/enrolment.h"
#include "admin/fleet_list.h"
#include "cli/command.h"
#include "cli/outcome.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path csv;
  std::filesystem::path folder;
  admin::Application one;
  Outcome outcome;

  std::vector<admin::Application> vehicles() const {
    if (csv.empty() && one.name.empty()) throw Error("give a vehicle's name, or --csv");
    if (csv.empty()) return {one};
    return admin::read_fleet_list(csv).vehicles;
  }
};

std::shared_ptr<Options> add_options(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  CLI::Option* csv =
      app.add_option("--csv", options->csv, "Many vehicles, with a column for each option below");
  app.add_option("name", options->one.name, "One vehicle")->excludes(csv);
  app.add_option("--group", options->one.group, "Vehicles of one group are not independent witnesses")
      ->type_name(kTextOrNone)
      ->excludes(csv);
  app.add_option("--make", options->one.make, "The kind of sensor, which has its own sensor model")
      ->type_name(kTextOrNone)
      ->excludes(csv);
  app.add_option_function<std::string>(
         "--station",
         [&one = options->one](const std::string& word) { one.station = admin::station_in(word); },
         "vehicle, or roadside for a fixed sensor")
      ->excludes(csv);
  add_switch(app, "--thinned,!--not-thinned", options->one.thinned,
             "It lists objects only as ETSI's CPM rules demand")
      ->excludes(csv);
  for (std::size_t index = 0; index < kProfileFields.size(); ++index) {
    const ProfileField& field = kProfileFields[index];
    app.add_option("--" + absl::StrReplaceAll(field.name, {{"_", "-"}}), options->one.profile[index],
                   field.help)
        ->excludes(csv);
  }
  app.add_option("--out", options->folder, "The folder for each vehicle's credentials, NAME.key")->required();
  options->outcome.add_to(app);
  return options;
}

int print_issued(const admin::Enrolled& enrolled, Options& options) {
  const auto& [issued, published] = enrolled;
  if (published) options.outcome.published(*published);
  for (const auto& [enrolment, file] : issued) {
    nlohmann::ordered_json entry{{"vehicle", enrolment.name},
                                 {"group", enrolment.group},
                                 {"make", enrolment.make},
                                 {"station", admin::name_of(enrolment.station)},
                                 {"thinned", enrolment.thinned}};
    for (const ProfileField& field : kProfileFields)
      entry[field.name] = std::stod(fmt::format("{}", enrolment.profile.*field.member));
    entry["credentials"] = file;
    options.outcome["vehicles"].push_back(std::move(entry));
  }
  options.outcome.say(issued.size() == 1 ? fmt::format("Wrote {}.", issued.front().file.string())
                                         : fmt::format("Wrote {} vehicles' credentials in {}.", issued.size(),
                                                       options.folder.string()));
  return options.outcome.print();
}

Action declare_enrol(CLI::App& app) {
  return [options = add_options(app)] {
    return print_issued(
        admin::enrol(cluster::Directory(options->directory), options->vehicles(), options->folder), *options);
  };
}

Action declare_rekey(CLI::App& app) {
  return [options = add_options(app)] {
    const admin::Enrolled enrolled =
        admin::rekey(cluster::Directory(options->directory), options->vehicles(), options->folder);
    print_issued(enrolled, *options);
    return revocation_status(*enrolled.published);
  };
}

const Command kEnrol{"enrol", "Give one vehicle, or a CSV of them, credentials", declare_enrol};
const Command kRekey{"rekey", "Revoke vehicles' keys and issue new ones, keeping their dossiers",
                     declare_rekey};

}  // namespace
}  // namespace harborline::cli
