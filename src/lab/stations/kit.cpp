#include "stations/kit.h"

#include <absl/strings/str_replace.h>

#include <map>

#include "base/replace_file.h"
#include "base/whole_output.h"
#include "geonet/signer.h"
#include "mqtt/broker.h"
#include "v2x/envelope.h"
#include "wire/key_file.h"

namespace harborline::stations {
namespace {

constexpr std::string_view kKind = "kit";
constexpr const char* kKitFile = "kit.key";
constexpr std::chrono::hours kLongestLifetime{UINT16_MAX};

// A vehicle, as all its reports show it.
struct Seen {
  RecordedReport first;  // With the least range and field of view that it ever gives.
  Duration from{}, until{};
  bool senses = false;
};

std::map<std::string, Seen> census_of(sim::World& world) {
  std::map<std::string, Seen> census;
  std::optional<WallTime> start;
  for (sim::Step step; world.advance(step);) {
    start = start.value_or(step.truth.time);
    for (const RecordedReport& recorded : step.reports) {
      const auto [entry, is_new] = census.try_emplace(recorded.vehicle);
      Seen& seen = entry->second;
      if (is_new) seen = {recorded, recorded.arrives - *start};
      seen.senses |= recorded.report.range_m > 0;
      seen.until = recorded.arrives - *start;
      seen.first.report.range_m = std::min(seen.first.report.range_m, recorded.report.range_m);
      seen.first.report.fov_deg = std::min(seen.first.report.fov_deg, recorded.report.fov_deg);
    }
  }
  return census;
}

// Of the same family of standards.
v2x::Format awareness_format(v2x::Format dealt, ObjectClass kind) {
  using enum v2x::Format;
  const bool is_vulnerable = kind == ObjectClass::kPedestrian || kind == ObjectClass::kCyclist;
  if (is_saes(dealt)) return is_vulnerable ? kPsm : kBsm;
  return is_vulnerable ? kVam : kCam;
}

std::string cell_of(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

// One that signs nothing is bound by its topic, or by the loopback address.
std::string senders_row(const RecordedReport& first, const Equipment& equipment) {
  std::vector<std::uint32_t> ids;
  std::ranges::transform(equipment.pseudonyms, std::back_inserter(ids), &Pseudonym::station_id);
  const Report& report = first.report;
  const bool is_roadside = first.station == Station::kRoadside;
  return fmt::format(
      "{},{},{},{},{},{},{},{:.2f},{:.2f},{:.2f},{:.1f},{:.1f},{},{}\n", cell_of(first.vehicle),
      cell_of(first.group), cell_of(first.make), is_roadside ? "roadside" : "vehicle",
      first.thinned || is_cpm(equipment.format), name_of(equipment.format), fmt::join(ids, " "),
      report.size.length, report.size.width, report.size.height, report.range_m, report.fov_deg,
      is_roadside ? fmt::format("{:.1f}", std::fmod(report.heading_deg + 360, 360)) : "",
      equipment.pseudonyms.front().signer.empty() ? cell_of(topic_of(first.vehicle)) + ",127.0.0.1" : ",");
}

}  // namespace

std::string topic_of(std::string_view vehicle) { return "v2x/" + mqtt::topic_level(vehicle); }

Kit make_kit(sim::World& world, const KitOptions& options, const std::filesystem::path& folder) {
  // Good both now, for a live run, and on a recording's time line.
  geonet::Terms terms{std::min(read_clocks().wall, sim::WorldOptions{}.start) - 1h, kLongestLifetime};
  for (const auto format : {v2x::Format::kCam, v2x::Format::kVam, v2x::Format::kBsm, v2x::Format::kPsm})
    terms.services.push_back(service_of(format));
  const geonet::Signer root = geonet::Signer::root(terms);
  const geonet::Signer authority = root.authority(terms);
  std::string senders =
      "name,group,make,station,thinned,format,ids,length,width,height,range,fov,heading,topic,address\n";
  std::string pseudonyms = "vehicle,pseudonym,expires\n";
  Kit kit{options.wrapping, options.pseudonym_life};
  std::uint32_t station_id = 0;
  for (const auto& [name, seen] : census_of(world)) {
    // Vehicles change their pseudonyms at different times.
    const Duration worn{raw(vehicle_id(name)) % kit.pseudonym_life.count()};
    const v2x::Format dealt = options.formats[kit.vehicles.size() % options.formats.size()];
    Equipment equipment{name, seen.senses ? dealt : awareness_format(dealt, seen.first.report.kind),
                        seen.from - worn};
    for (Duration from = equipment.began; from <= seen.until; from += kit.pseudonym_life) {
      station_id += 0x9E3779B1;  // It is odd, so no id comes twice.
      equipment.pseudonyms.push_back({station_id});
      if (kit.wrapping != Wrapping::kSigned || equipment.format == v2x::Format::kOrange) continue;
      const geonet::Signer signer = authority.pseudonym(terms);
      equipment.pseudonyms.back().signer = signer.save();
      pseudonyms += fmt::format("{},{},{:.0f}\n", cell_of(name), text_of(signer.certificate().id),
                                unix_seconds(signer.certificate().end));
    }
    senders += senders_row(seen.first, equipment);
    kit.vehicles.push_back(std::move(equipment));
  }
  std::filesystem::create_directories(folder);
  wire::write_key_file(folder / kKitFile, kKind, kit);
  write_whole_output(folder / "senders.csv", senders);
  write_whole_output(folder / "pseudonyms.csv", pseudonyms);
  replace_file(folder / "root.cert", root.certificate().bytes, Readers::kAll);
  replace_file(folder / "authority.cert", authority.certificate().bytes, Readers::kAll);
  return kit;
}

Kit read_kit(const std::filesystem::path& folder) {
  return wire::read_key_file<Kit>(folder / kKitFile, kKind);
}

}  // namespace harborline::stations
