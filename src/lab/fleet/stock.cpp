#include "fleet/stock.h"

#include <future>
#include <utility>

#include "base/error.h"
#include "base/progress.h"
#include "wire/report_codec.h"

namespace harborline::fleet {

Stock::Packed::Packed(sim::Step whole) : step(std::move(whole)) {
  for (RecordedReport& recorded : step.reports) {
    const std::size_t start = bytes.size();
    if (!fault_in(recorded.report)) {
      wire::write_report(recorded.report, bytes);
      recorded.report.objects = std::vector<Detection>{};
    }
    sizes.push_back(bytes.size() - start);
  }
  bytes.shrink_to_fit();
  step.reports.shrink_to_fit();
}

sim::Step Stock::Packed::unpack() && {
  Reader reader(bytes);
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    if (sizes[index] == 0) continue;
    Report read;
    const bool is_whole = wire::read_report(reader.take(sizes[index]), read);
    invariant(is_whole, "a report that was written can be read");
    step.reports[index].report.objects = std::move(read.objects);
  }
  return std::move(step);
}

Stock::Stock(sim::World& world, Duration duration, Duration ahead)
    : world_(world), used_per_step_(seconds(ahead) / seconds(std::max({duration, ahead, Duration{1}}))) {
  Progress progress;
  std::future<Packed> packing;
  sim::Step step;
  for (Duration made{}; made < ahead && world_.advance(step); made += kTruthStep) {
    if (packing.valid()) steps_.push_back(packing.get());
    packing = std::async(
        std::launch::async, [](sim::Step whole) { return Packed(std::move(whole)); },
        std::exchange(step, {}));
    progress.show("made {:.0f} s ahead", seconds(made));
  }
  if (packing.valid()) steps_.push_back(packing.get());
  to_keep_ = static_cast<double>(steps_.size());
}

bool Stock::advance(sim::Step& step) {
  if (steps_.empty()) return world_.advance(step);
  step = std::move(steps_.front()).unpack();
  steps_.pop_front();
  to_keep_ -= used_per_step_;
  if (sim::Step next; static_cast<double>(steps_.size() + 1) <= to_keep_ && world_.advance(next))
    steps_.emplace_back(std::move(next));
  return true;
}

}  // namespace harborline::fleet
