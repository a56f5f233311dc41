#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/counted.h"
#include "base/error.h"
#include "base/file.h"
#include "base/wgs84.h"
#include "base/wide_text.h"
#include "city/city_file.h"
#include "cli/command.h"
#include "importer/import.h"

namespace harborline::cli {
namespace {

struct Arguments {
  std::string input;
  std::string out = "-";
  std::string polygons;
  std::vector<double> origin;
  importer::Options options;
};

importer::SourceText read_source(const std::string& path) {
  InputFile file(path);
  return {read_text(file, kMaxMapFileBytes), file.name()};
}

std::string summary_of(const City& city) {
  double length_m = 0;
  for (const Segment& segment : city.segments()) length_m += length_of(segment.line);
  const CityPlan& plan = city.plan();
  std::string extras;
  if (!plan.barriers.empty()) extras += ", " + counted(plan.barriers.size(), "barrier");
  if (const auto count = std::ranges::count_if(plan.ways, &Way::level))
    extras += fmt::format(", {} off the ground", counted(count, "way"));
  return fmt::format("{:.1f} km of road in {} and {}{}, and {}\n", length_m / 1000,
                     counted(city.segments().size(), "segment"), counted(city.region_count(), "region"),
                     extras, counted(city.buildings().size(), "building"));
}

void run_import(Arguments& arguments) {
  require_apart({arguments.input, arguments.polygons}, {arguments.out});
  if (!arguments.polygons.empty()) arguments.options.sumo_polygons = read_source(arguments.polygons);
  if (!arguments.origin.empty()) {
    const LatLon origin{arguments.origin[0], arguments.origin[1]};
    if (!is_wgs84(origin)) throw Error("--origin is not a latitude and a longitude");
    arguments.options.sumo_origin = origin;
  }
  const importer::SourceText source = read_source(arguments.input);
  Account account;
  const City city = [&] {
    // It also explains a map that turns out to have no roads.
    const absl::Cleanup tells = [&] { fmt::print(stderr, "{}", account.text(source.name)); };
    return importer::import_city(source, arguments.options, account);
  }();
  write_city(city, arguments.out);
  fmt::print(stderr, "{}", summary_of(city));
}

void run_show(const Arguments& arguments) {
  const City city = read_city(arguments.input);
  fmt::print("{}\n{:<8}{:>8}  segment\n", summary_of(city), "region", "metres");
  for (std::size_t region = 0; region < city.region_count(); ++region) {
    for (const SegmentId id : city.segments_of(static_cast<RegionId>(region))) {
      fmt::print("r{:<7}{:>8.0f}  {}\n", region, length_of(city.segment(id).line), city.segment(id).name);
    }
  }
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.require_subcommand(1);
  CLI::App* importing =
      app.add_subcommand("import", "Make a city file from a SUMO network or an OpenStreetMap GeoJSON export");
  importing->add_option("map,--in", arguments->input, "The network or export")->required();
  importing->add_option("--out", arguments->out, "The city file to write")->capture_default_str();
  importing
      ->add_option("--segment-length", arguments->options.longest_segment_m,
                   "Cut and join streets to at most about this many metres")
      ->check(CLI::Range(50, 5000))
      ->capture_default_str();
  importing->add_option("--polygons", arguments->polygons,
                        "A SUMO polygon file with the network's buildings");
  importing
      ->add_option("--origin", arguments->origin,
                   "LAT,LON of the point (0, 0) of a SUMO network that has no projection")
      ->delimiter(',')
      ->expected(2);
  CLI::App* showing = app.add_subcommand("show", "Check a city file, and list its regions and segments");
  showing->add_option("city,--city", arguments->input, "The city file")->required();
  return [arguments, importing] {
    importing->parsed() ? run_import(*arguments) : run_show(*arguments);
    return 0;
  };
}

const Command kCity("city", "Import or inspect a map", declare);

}  // namespace
}  // namespace harborline::cli
