#include "records/arrival_order.h"

#include <utility>

#include "base/error.h"

namespace harborline::records {
namespace {

constexpr int kLeastReports = 5;

}  // namespace

bool ArrivalOrder::goes_back(const RecordedReport& recorded, std::uint64_t line) {
  const WallTime arrives = recorded.arrives;
  const auto [entry, is_new] = senders_.try_emplace(recorded.vehicle, Sender{arrives});
  Sender& own = entry->second;
  own.falls = arrives < own.latest ? own.falls + 1 : 0;
  // A vehicle with a slow clock is always behind, and its own times go on rising.
  const bool starts_afresh = is_new || arrives < own.latest - kSlack || own.falls >= kLeastReports;
  own.latest = arrives;
  front_ = std::max(front_, std::min(arrives, std::exchange(previous_, arrives)));

  if (arrives >= front_ - kSlack) {
    setback_.reset();
  } else if (!setback_ && starts_afresh) {
    setback_ = Setback{line, arrives};
  }
  return setback_ && ++setback_->reports >= kLeastReports && abs(arrives - setback_->arrives) >= kSlack;
}

void ArrivalOrder::check(const RecordedReport& recorded, std::uint64_t line) {
  if (!goes_back(recorded, line) || !setback_) return;
  throw Error(
      "{}:{}: the recording goes back {:.1f} s here, as if sorted by vehicle or joined from several files. "
      "Sort it in order of arrival: jq -sc 'sort_by(.arrives // .t)[]'",
      file_, setback_->line, seconds(front_ - setback_->arrives));
}

}  // namespace harborline::records
