#include "sim/recording.h"

#include <absl/container/flat_hash_set.h>

#include <future>

#include "base/progress.h"
#include "city/city_file.h"
#include "records/report_writer.h"
#include "records/truth_file.h"

namespace harborline::sim {
namespace {

struct Tally {
  void add(const Step& step) {
    ++steps;
    vehicles += step.truth.joined.size();
    cast += std::ranges::count(step.truth.joined, true, &TrueVehicle::liar);
    for (const Lie& lie : step.truth.lies) liars.insert(lie.liar);
    reports += step.reports.size();
    for (const RecordedReport& recorded : step.reports) objects += recorded.report.objects.size();
  }
  double elapsed_s() const { return seconds(kTruthStep * steps); }

  std::int64_t steps = 0;
  std::size_t vehicles = 0;
  std::size_t cast = 0;
  absl::flat_hash_set<VehicleId> liars;
  std::size_t reports = 0;
  std::size_t objects = 0;
};

}  // namespace

std::string record(World& world, const RecordingFiles& files, const std::function<void(Step&)>& amend) {
  const City& city = world.city();
  if (!files.city.empty()) write_city(city, files.city);
  std::string line = fmt::format("{} segments in {} regions", city.segments().size(), city.region_count());
  if (files.reports.empty() && files.truth.empty() && !amend) return line;

  std::optional<records::ReportWriter> reports;
  std::optional<records::TruthWriter> truth;
  if (!files.reports.empty()) reports.emplace(files.reports);
  if (!files.truth.empty()) truth.emplace(files.truth, city.plane());
  const auto write = [&](const Step& step) {
    if (truth) truth->write(step.truth);
    if (!reports) return;
    for (const RecordedReport& recorded : step.reports) reports->write(recorded);
  };

  Tally tally;
  Progress progress;
  std::future<void> writing;  // One step is written while the next is made.
  for (Step step; world.advance(step); step = {}) {
    if (amend) amend(step);
    tally.add(step);
    progress.show("simulated {:.0f} s", tally.elapsed_s());
    if (writing.valid()) writing.get();
    writing = std::async(std::launch::async, write, std::move(step));
  }
  if (writing.valid()) writing.get();
  if (reports) reports->flush();
  if (truth) truth->close();
  return fmt::format(
      "{}; {:.1f} s of {} vehicles: {} reports of {:.1f} objects; {} of {} liars found a target", line,
      tally.elapsed_s(), tally.vehicles, tally.reports,
      static_cast<double>(tally.objects) / static_cast<double>(std::max<std::size_t>(tally.reports, 1)),
      tally.liars.size(), tally.cast);
}

}  // namespace harborline::sim
