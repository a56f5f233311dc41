#include "replay/region_runner.h"

#include "base/overloaded.h"
#include "base/prefetch.h"
#include "region/keys.h"

namespace harborline::replay {

RegionRunner::RegionRunner(const City& city, const judge::SensorModel& model, RegionId id, WallTime start,
                           const judge::ObserverMaker& make_observer, Term term)
    : id_(id),
      start_(start),
      now_(at(start)),
      setup_{.city = city,
             .model = model,
             .id = id,
             .durable = term.has_value(),
             .make_observer = make_observer},
      term_(term) {
  take_over();
}

void RegionRunner::take_over() {
  setup_.epoch = Epoch{raw(setup_.epoch) + 1};
  region::Outlet& outlet = *this;
  region_ = std::make_unique<region::Region>(setup_, committed_, now_.mono, outlet, counters_, now_);
  due_ = led_from_ = now_.mono;
  has_had_input_ = false;
}

custody::Shelf RegionRunner::shelf() {
  if (!term_) return {};
  return [this](const Key& key) { return std::optional(region::value_of(committed_, key)); };
}

Now RegionRunner::at(WallTime time) const { return {Instant{1h + (time - start_)}, time}; }

bool RegionRunner::has_work_by(WallTime time) const {
  return !arrivals.empty() || !inbox.empty() || due_ <= at(time).mono;
}

void RegionRunner::run(WallTime until) {
  has_had_input_ |= backlog() > 0;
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
               region_->accept(arrival.sender, arrival.report, std::nullopt, now_));
  }
  arrivals.clear();
  now_ = at(until);
  for (const Mail& mail : inbox) region_->receive(mail.peer, mail.message, now_);
  inbox.clear();
  work();
}

void RegionRunner::skip_to(WallTime time) {
  now_ = at(time);
  work();
}

void RegionRunner::work() {
  if (now_.mono >= region_->commit_due()) {
    Changes changes = region_->prepare_commit(now_);
    if (term_) apply_changes(std::move(changes), committed_);
    region_->committed(now_);
    if (term_ && has_had_input_ && now_.mono >= led_from_ + *term_) {
      region_->work(now_);
      region_->stop_leading(true, now_);
      take_over();
    }
  }
  due_ = std::min(region_->work(now_), region_->commit_due());
}

}  // namespace harborline::replay
