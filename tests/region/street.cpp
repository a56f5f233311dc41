#include "tests/region/street.h"

#include "replica/doubt.h"

namespace harborline::region {

std::optional<Stamp> Street::Site::stamp_of(std::string_view name) const {
  for (const Contributor& contributor : scenes.back().vehicles) {
    if (contributor.vehicle == vehicle_id(name)) return contributor.stamp;
  }
  return std::nullopt;
}

Street::Street() : city_({53.54, 9.97}, {{"west", {{-500, 0}, {0, 0}}}, {"east", {{0, 0}, {500, 0}}}}, {}) {
  for (std::uint32_t site = 0; site < 2; ++site) {
    ids_[site] = city_.segment(SegmentId{site}).region;
    fail_over(site);
  }
}

void Street::fail_over(std::size_t index) {
  Site& site = sites[index];
  site.pending.reset();
  site.stalled = false;
  site.region = std::make_unique<Region>(Setup{site.city ? *site.city : city_,
                                               model_,
                                               ids_[index],
                                               Epoch{++site.epoch},
                                               {},
                                               site.restart,
                                               true,
                                               {},
                                               site.engines},
                                         site.committed, now.mono, site, site.counters, now_at(site));
}

void Street::add_road(std::size_t site, const Segment& road) {
  CityPlan plan = city_.plan();
  plan.segments.push_back(road);
  sites[site].city.emplace(std::move(plan));
  fail_over(site);
}

void Street::announce_road(std::size_t site, const Segment& road) {
  CityPlan plan = city_.plan();
  plan.other_segments = plan.segments;
  plan.other_segments.push_back(road);
  sites[site].city.emplace(std::move(plan));
  fail_over(site);
}

void Street::cut_power(std::size_t site) {
  std::erase_if(sites[site].committed,
                [](const auto& entry) { return entry.first.table == Table::kWorking; });
  fail_over(site);
}

void Street::restart(std::size_t site) {
  sites[site].restart = {Epoch{sites[site].epoch + 1}};
  fail_over(site);
}

void Street::vouch(std::size_t site) {
  sites[site].epoch += 1000;
  const Epoch epoch{sites[site].epoch + 1};
  apply_changes({replica::doubt_from(epoch), {{Table::kVouch, raw(epoch)}, Bytes{}}}, sites[site].committed);
  restart(site);
}

void Street::lose_rows() {
  for (Site& site : sites) site.own_rows = std::make_unique<record::SharedRows>();
  levelled_ = {};
}

void Street::level_rows() {
  const auto revisions = [this] {
    return std::pair(sites[0].own_rows->revision(), sites[1].own_rows->revision());
  };
  if (sites[0].cut_off || sites[1].cut_off) {
    levelled_ = {};
  } else if (levelled_ != revisions()) {
    for (std::size_t from = 0; from < 2; ++from)
      sites[1 - from].own_rows->merge(sites[from].own_rows->read(std::mem_fn(&record::RowTable::all)));
    levelled_ = revisions();
  }
  for (Site& site : sites) site.own_rows->note_stored(site.own_rows->revision());
}

void Street::wait(Duration span) {
  for (const Instant end = now.mono + span; now.mono < end;) step();
}

void Street::step() {
  now = {now.mono + 5ms, now.wall + 5ms};
  level_rows();
  for (std::size_t index = 0; index < 2; ++index) {
    Site& site = sites[index];
    if (site.pending && !site.stalled) {
      site.syncs += touches_record(*site.pending) ? 1 : 0;
      apply_changes(*std::exchange(site.pending, std::nullopt), site.committed);
      site.region->committed(now_at(site));
    }
    site.region->work(now_at(site));
    if (!site.pending && now.mono >= site.region->commit_due())
      site.pending = site.region->prepare_commit(now_at(site));
    if (site.cut_off) site.outbox.clear();
    for (auto& [to, message] : std::exchange(site.outbox, {}))
      site.in_flight.emplace_back(now.mono + site.mail_delay, to, std::move(message));
    for (; !site.in_flight.empty() && std::get<Instant>(site.in_flight.front()) <= now.mono;
         site.in_flight.pop_front()) {
      auto& [due, to, message] = site.in_flight.front();
      sites[to == ids_[0] ? 0 : 1].region->receive(ids_[index], message,
                                                   now_at(sites[to == ids_[0] ? 0 : 1]));
    }
  }
}

Report Street::report_at(Vec2 place) const {
  return {.measured = now.wall, .position = city_.plane().to_lat_lon(place), .heading_deg = 90};
}

Reception Street::send(std::size_t site, std::string_view name, const Report& report) {
  return sites[site].region->accept({vehicle_id(name), group_id("", name)}, report,
                                    Waiter{Ticket{++tickets_}, now.mono}, now_at(sites[site]));
}

void Street::gather(float east_m, Duration span, bool hiding) {
  const Vec2 truck{east_m, 0};
  const std::array<std::pair<std::string_view, Vec2>, 4> cars{
      {{"liar", {-15, -6}}, {"a", {15, -6}}, {"b", {-15, 6}}, {"c", {15, 6}}}};
  for (const Instant end = now.mono + span; now.mono < end;) {
    for (const auto& [name, offset] : cars) {
      Report report = report_at(truck + offset);
      for (const auto& [other, place] : cars) {
        if (other != name)
          report.objects.push_back(
              {.kind = ObjectClass::kCar, .offset = place - offset, .velocity = Vec2{}, .heading_deg = 90});
      }
      if (!hiding || name != "liar") {
        report.objects.push_back(
            {.kind = ObjectClass::kTruck, .offset = offset * -1, .velocity = Vec2{}, .heading_deg = 90});
      }
      send((truck + offset).x < 0 ? 0 : 1, name, report);
      wait(25ms);
    }
  }
}

}  // namespace harborline::region
