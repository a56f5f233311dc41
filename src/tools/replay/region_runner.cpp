#include "replay/region_runner.h"

#include "base/overloaded.h"
#include "base/prefetch.h"

namespace harborline::replay {

RegionRunner::RegionRunner(const City& city, const trust::SensorModel& model, RegionId id, WallTime start,
                           const trust::ObserverMaker& make_observer)
    : id_(id),
      start_(start),
      now_(at(start)),
      region_({.city = city,
               .model = model,
               .id = id,
               .epoch = Epoch{1},
               .durable = false,
               .make_observer = make_observer},
              {}, now_.mono, *this, counters_, now_),
      due_(now_.mono) {}

Now RegionRunner::at(WallTime time) const { return {Instant{1h + (time - start_)}, time}; }

bool RegionRunner::has_work_by(WallTime time) const {
  return !arrivals.empty() || !inbox.empty() || due_ <= at(time).mono;
}

void RegionRunner::run(WallTime until) {
  // Another thread parsed them.
  if (!arrivals.empty()) hint_items(arrivals.front().report.objects);
  for (Arrival& arrival : arrivals) {
    if (&arrival != &arrivals.back()) hint_items((&arrival + 1)->report.objects);
    now_ = at(std::max(now_.wall, arrival.time));
    std::visit(Overloaded{
                   [&](region::Accepted accepted) {
                     if (accepted.next != id_) steered.emplace_back(arrival.sender.vehicle, accepted.next);
                   },
                   [&](region::Elsewhere elsewhere) {
                     misdirected.emplace_back(elsewhere.region, std::move(arrival));
                   },
                   [](Refusal /*counted*/) {},
               },
               region_.accept(arrival.sender, arrival.report, std::nullopt, now_));
  }
  arrivals.clear();
  now_ = at(until);
  for (const Mail& mail : inbox) region_.receive(mail.peer, mail.message, now_);
  inbox.clear();
  work();
}

void RegionRunner::skip_to(WallTime time) {
  now_ = at(time);
  work();
}

void RegionRunner::work() {
  if (now_.mono >= region_.commit_due()) {
    region_.prepare_commit(now_);
    region_.committed(now_);
  }
  due_ = std::min(region_.work(now_), region_.commit_due());
}

}  // namespace harborline::replay
