#include "proving/prove.h"

#include "base/cores.h"
#include "base/progress.h"
#include "console/recorder.h"
#include "diagnosis/diagnosis.h"
#include "proving/sample.h"

namespace harborline::proving {
namespace {

// No make can pass in less.
constexpr Duration kLeastDriving = 25h;
// The regions are chosen anew for each spell, so that the sample follows the fleet to many streets.
constexpr Duration kScouting = 2s;
constexpr Duration kSpell = 2min;
constexpr Duration kShortestSpell = 10s;
// More end sooner, and ask more of the operator's link.
constexpr std::size_t kRegionsAtOnce = 12;
// A fault in fewer of a make's vehicles is theirs, and not its integration's.
constexpr std::size_t kFaultyOneIn = 10;

double hours_in(Duration span) { return seconds(span) / seconds(1h); }

std::vector<std::string> busiest_regions(const cluster::Directory& directory, const City& city,
                                         const std::string& make) {
  std::map<std::string, std::size_t> reports;
  const auto count = [&](const RecordedReport& recorded) {
    if (const auto segment = city.segment_at(city.plane().to_plane(recorded.report.position)))
      ++reports[region_name(city.segment(*segment).region)];
  };
  console::record(
      directory, {.makes = {make}, .duration = kScouting, .take = count, .needs_a_node = false}, [] {},
      [] { return false; });
  std::vector<std::string> regions;
  regions.reserve(reports.size());
  for (const auto& [region, unused] : reports) regions.push_back(region);
  std::ranges::sort(regions, std::greater{}, [&](const std::string& region) { return reports[region]; });
  regions.resize(std::min(regions.size(), kRegionsAtOnce));
  return regions;
}

// False if the time or the room ran out first.
bool sample_until(Duration driven, Instant end, const cluster::Directory& directory, const City& city,
                  const Plan& plan, Sample& sample) {
  const auto is_full = [&] { return sample.bytes() >= plan.max_bytes; };
  Progress progress;
  while (sample.driven() < driven) {
    if (is_full() || read_clocks().mono >= end) return false;
    const console::RecordingPlan spell{
        .regions = busiest_regions(directory, city, plan.make),
        .duration =
            std::clamp<Duration>(end - read_clocks().mono, std::min(kShortestSpell, plan.longest), kSpell),
        .max_bytes = UINT64_MAX,
        .take = [&](const RecordedReport& recorded) { sample.add(recorded); },
        .needs_a_node = false};
    if (spell.regions.empty()) continue;
    const auto has_enough = [&] {
      progress.show_share("sampling", static_cast<std::uint64_t>(seconds(sample.driven())),
                          static_cast<std::uint64_t>(seconds(driven)));
      return is_full() || sample.driven() >= driven;
    };
    const console::Recorded recorded = console::record(
        directory, spell, [] {}, has_enough);
    fmt::print(stderr,
               "sampled {:.1f} of {:.1f} hours of driving, in {} MB; {} reports were lost on the way\n",
               hours_in(sample.driven()), hours_in(driven), sample.bytes() / 1'000'000, recorded.lost);
  }
  return true;
}

// A fault of timing or mounting would be fitted as a poor sensor.
std::string faults_in(Sample& sample, MakeId make) {
  diagnosis::Diagnosis diagnosis;
  std::set<std::string> vehicles;
  sample.read([&](RecordedReport recorded) {
    if (make_id(recorded.make) == make) vehicles.insert(recorded.vehicle);
    diagnosis.add(std::move(recorded));
  });
  std::map<std::string, std::vector<std::string>> by_check;
  for (const auto& [vehicle, checks] : diagnosis.results()) {
    for (const auto& [name, verdict] : checks) {
      if (verdict.is_fault() && vehicles.contains(vehicle))
        by_check[name].push_back(fmt::format("{}: {}", vehicle, verdict.fault));
    }
  }
  std::string text;
  for (const auto& [name, faults] : by_check) {
    if (faults.size() * kFaultyOneIn >= vehicles.size())
      text += fmt::format("{} of {} vehicles fail the check of {}, such as {}.\n", faults.size(),
                          vehicles.size(), name, faults.front());
  }
  return text;
}

std::string advice_to_drive_on(const Plan& plan) {
  return plan.sample.empty() ? "Run `prove` for longer, among vehicles of two other groups. With --sample "
                               "FILE, each run adds to the last."
                             : "Keep the fleet driving among vehicles of two other groups, and run this "
                               "again: it adds to the sample.";
}

std::string advice_to_mend(const Plan& plan) {
  return fmt::format(
      "Run `harborline diagnose --reports {}`, and read `harborline flags list`. Mend or revoke the vehicles "
      "that they name, "
      "and then prove the make on a new sample.",
      plan.sample.empty() ? "FILE` on a recording from `harborline record" : plan.sample.string());
}

std::string advice_on_passing(const calibrate::Findings& findings) {
  return fmt::format("Review the flags of its trial, which stay.{}",
                     findings.timeliness() == calibrate::Findings::kHolds
                         ? ""
                         : " Some of its liars may be flagged late, though what they hide stays in scenes.");
}

}  // namespace

Proof prove(const cluster::Directory& directory, const City& city, const Plan& plan) {
  link::OperatorClient(directory).require_any_node();  // A later outage must not cost hours of sampling.
  const Instant end = read_clocks().mono + plan.longest;
  const MakeId make = make_id(plan.make);
  Sample sample(city.plane(), make, plan.sample);
  replay::WorkerPool pool(available_cores(), [] { return false; });
  for (Duration wanted = kLeastDriving;;) {
    const bool can_go_on = sample_until(wanted, end, directory, city, plan, sample);
    if (!sample.has_heard_the_make())
      return {.text = "None of its vehicles reported.\n",
              .next = "Send the fleet out, and see in `harborline status` that the make is judged."};
    fmt::print(stderr, "diagnosing the sample\n");
    if (std::string faults = faults_in(sample, make); !faults.empty())
      return {.text = std::move(faults), .next = advice_to_mend(plan)};
    if (seconds(sample.driven()) < calibrate::kLeastDrivenS)
      return {.text = calibrate::text_of({}), .next = advice_to_drive_on(plan)};
    fmt::print(stderr, "fitting and checking its model, in up to fourteen passes\n");
    const auto [calibration, findings] = calibrate::calibrate_and_check(
        city, [&](const auto& take) { sample.read(take); }, &pool);
    const auto found = findings.find(make);
    if (found == findings.end())
      return {.text = "It drove too little among witnesses of two other groups.\n",
              .next = advice_to_drive_on(plan)};
    const calibrate::Findings& own = found->second;
    if (own.safety() == calibrate::Findings::kHolds)
      return {calibration.model.of(make), text_of(own), advice_on_passing(own)};
    if (own.safety() == calibrate::Findings::kFails)
      return {.text = text_of(own), .next = advice_to_mend(plan)};
    if (!can_go_on) return {.text = text_of(own), .next = advice_to_drive_on(plan)};
    fmt::print(stderr, "{}", text_of(own));
    // Each further look is another chance to pass by luck, so they are few.
    wanted = sample.driven() +
             std::max(sample.driven(), from_seconds(std::min(own.hours_wanted(), 100.0) * seconds(1h)));
  }
}

}  // namespace harborline::proving
