// Two regions along one street, with commits and mail that the test controls.
#pragma once

#include <deque>

#include "region/region.h"

namespace harborline::region {

class Street {
 public:
  // One region, its committed state, and all that it has said.
  struct Site : Outlet {
    void answer(const Scene& scene, std::span<const Waiter> waiters, Now /*now*/) override {
      for (const Waiter& waiter : waiters) answers.emplace_back(waiter.ticket, scene);
      stale_answers += std::ranges::count_if(waiters, &Waiter::stale);
    }
    void send(RegionId to, MessageKind /*kind*/, Bytes message, Now /*now*/) override {
      outbox.emplace_back(to, std::move(message));
    }
    bool watched() const override { return true; }
    bool time_confirmed(Instant /*now*/) const override { return time_is_sure; }
    bool time_is_unconfirmed(Instant /*now*/) const override { return doubts_time; }
    bool still_allows(ByteView /*envelope*/) const override { return allows_orders; }
    void publish(const Record& record) override {
      if (const auto* scene = std::get_if<SceneRecord>(&record)) scenes.push_back(*scene);
      if (const auto* flag = std::get_if<FlagRecord>(&record)) flags.push_back(*flag);
      if (const auto* event = std::get_if<FlagEvent>(&record)) events.push_back(*event);
    }
    std::optional<witnesses::Unserved> unserved_in(RegionId /*region*/, Instant /*now*/) const override {
      return unserved;
    }
    void settle(Finding finding) override { findings.push_back(std::move(finding)); }
    const record::SharedRows& rows() const override { return *own_rows; }
    void share(const record::Rows& news) override { own_rows->merge(news); }
    Epoch home_epoch(VehicleId vehicle) const override {
      return enrolled.contains(vehicle) ? enrolled.at(vehicle) : Epoch{};
    }
    bool has_format_of_rows() const override { return is_upgraded; }
    custody::Shelf shelf() override {
      return [this](const Key& key) -> std::optional<ByteView> {
        const auto parked = committed.find(key);
        if (parked == committed.end()) return ByteView{};
        return reads_stalled ? std::nullopt : std::optional<ByteView>(parked->second);
      };
    }

    // The vehicle's stamp in the latest scene.
    std::optional<Stamp> stamp_of(std::string_view name) const;

    std::optional<City> city;  // If it is not the street's.
    std::unique_ptr<Region> region;
    std::uint32_t epoch = 0;
    Restart restart;
    std::size_t engines = 1;  // Of its next leader.
    bool stalled = false;     // Its commits wait.
    bool cut_off = false;     // Its mail is lost, and no row passes between the sites.
    bool allows_orders = true;
    bool is_upgraded = true;
    std::map<VehicleId, Epoch> enrolled;  // In which epoch of this site.
    std::unique_ptr<record::SharedRows> own_rows = std::make_unique<record::SharedRows>();
    bool reads_stalled = false;
    std::optional<witnesses::Unserved> unserved;  // In the other region, if that has stopped.
    Duration mail_delay{};
    std::deque<std::tuple<Instant, RegionId, Bytes>> in_flight;
    State committed;
    std::optional<Changes> pending;
    Counters counters;
    std::vector<std::pair<RegionId, Bytes>> outbox;
    std::vector<std::pair<Ticket, Scene>> answers;
    std::vector<SceneRecord> scenes;
    std::vector<FlagRecord> flags;
    std::vector<FlagEvent> events;
    std::vector<Finding> findings;
    int syncs = 0;
    std::int64_t stale_answers = 0;
    bool time_is_sure = false;
    bool doubts_time = false;
    Duration clock_error{};  // Of its time of day.
  };

  Street();

  // A new leader takes over from what was committed.
  void fail_over(std::size_t site);
  // The same, on a map that has this road too.
  void add_road(std::size_t site, const Segment& road);
  // The same, on the street's map with word that this road is coming.
  void announce_road(std::size_t site, const Segment& road);
  // The same, after a power cut has taken the working state.
  void cut_power(std::size_t site);
  // The same, on disks in doubt, which may have an old state.
  void restart(std::size_t site);
  // The same, on an operator's word.
  void vouch(std::size_t site);
  // As if every node that had them were lost.
  void lose_rows();
  void wait(Duration span);
  // "liar" and three honest vehicles stand round a truck, and report ten times a second.
  void gather(float east_m, Duration span, bool hiding = false);
  Report report_at(Vec2 place) const;
  RegionId region_of(std::size_t site) const { return ids_.at(site); }
  Reception send(std::size_t site, std::string_view name, const Report& report);

  Now now{Instant{1h}, from_unix_seconds(1799150000)};
  std::array<Site, 2> sites;  // West of 0 m, and east of it.

 private:
  void step();
  void level_rows();
  Now now_at(const Site& site) const { return {now.mono, now.wall + site.clock_error}; }

  City city_;
  judge::SensorModel model_;
  std::array<RegionId, 2> ids_{};
  std::uint64_t tickets_ = 0;
  std::pair<std::uint64_t, std::uint64_t> levelled_;  // The revisions of the sites' rows.
};

}  // namespace harborline::region
