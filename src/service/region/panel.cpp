#include "region/panel.h"

namespace harborline::region {

using fusion::Engine;

Panel::Panel(const City& city, RegionId region, const judge::SensorModel& model,
             std::unique_ptr<judge::Observer> observer, std::size_t engines, Outlet& outlet)
    : city_(city),
      region_(region),
      model_(model),
      outlet_(outlet),
      chief_(city, region, model, std::move(observer)) {
  resize(engines, Instant::min());
}

void Panel::resize(std::size_t engines, Instant now) {
  engines = std::clamp<std::size_t>(engines, 1, kMostEngines);
  while (size() > engines) clerks_.pop_back();
  while (size() < engines) {
    Desk& clerk = clerks_.emplace_back(city_, region_, model_);
    clerk.judges_from = now + witnesses::kReportedWithin;
    clerk.engine.ids() = chief().ids();
    clerk.engine.ids().take_share(clerks_.size(), kMostEngines);
  }
  chief().ids().take_share(0, clerks_.empty() ? 1 : kMostEngines);
}

std::size_t Panel::desk_of(VehicleId vehicle, Instant now) const {
  const auto judges = [now](const Desk& clerk) { return now >= clerk.judges_from; };
  return clerks_.empty() ? 0 : raw(vehicle) % (1 + std::ranges::count_if(clerks_, judges));
}

void Panel::assign_to_all_but(std::size_t desk, const Chore& chore) {
  for (std::size_t other = 0; other < size(); ++other) {
    if (other != desk) assign(other, chore);
  }
}

void Panel::together(absl::FunctionRef<void(Engine&)> chore) {
  outlet_.side_by_side(size(), [&](std::size_t desk) {
    catch_up(desk);
    chore(at(desk).engine);
  });
}

void Panel::catch_up(std::size_t desk) {
  Desk& own = at(desk);
  for (const Chore& chore : own.chores) chore(own.engine);
  own.chores.clear();
}

void Panel::close(VehicleId vehicle) {
  each([=](Engine& engine) { engine.close(vehicle); });
}

void Panel::expire_by(VehicleId vehicle, Instant latest) {
  each([=](Engine& engine) { engine.expire_by(vehicle, latest); });
}

bool Panel::renew(VehicleId vehicle, const Stamp& committed, Instant latest, Instant now) {
  const auto chore = [=](Engine& engine) { return engine.renew(vehicle, committed, latest, now); };
  if (!clerks_.empty()) assign_to_all_but(0, chore);
  return chore(chief());
}

void Panel::restore(ByteView saved, Duration age, Instant now, bool is_sure) {
  together([&](Engine& engine) { engine.restore(saved, age, now, is_sure); });
  for (std::size_t desk = 0; desk < size() && !clerks_.empty(); ++desk)
    at(desk).engine.ids().take_share(desk, kMostEngines);
}

fusion::Load Panel::end_round(Instant now) {
  // A rare make, or the few vehicles in a bank of fog, may be spread over all the desks.
  for (const Desk& clerk : clerks_) chief().hear_judge_of(clerk.engine);
  for (Desk& clerk : clerks_) clerk.engine.hear_judge_of(chief());
  std::array<fusion::Load, kMostEngines> loads{};
  outlet_.side_by_side(size(), [&](std::size_t desk) {
    catch_up(desk);
    loads.at(desk) = at(desk).engine.end_round(now);
  });
  // Only the engine that judges a sender allows for its being slower than it has yet shown.
  witnesses::Losses& losses = chief().witnesses().losses();
  for (Desk& clerk : clerks_)
    losses.note_listing(
        std::max(losses.slowest_listing(now), clerk.engine.witnesses().losses().slowest_listing(now)));
  fusion::Load all;
  for (const fusion::Load& load : loads)
    all = {all.pairs + load.pairs, all.sums + load.sums, all.second_tier + load.second_tier};
  return all;
}

void Panel::lack_beyond(std::span<const witnesses::Whereabouts> missing) {
  chief().witnesses().absentees().lack_beyond(missing);
  if (clerks_.empty()) return;
  std::vector all(missing.begin(), missing.end());
  std::ranges::copy(chief().witnesses().absentees().to_tell(), std::back_inserter(all));
  for (Desk& clerk : clerks_) {
    clerk.engine.witnesses().absentees().lack_beyond(all);
    clerk.engine.witnesses().losses().share(chief().witnesses().losses());
  }
}

}  // namespace harborline::region
