// Regions reduced to what custody needs of them, and the post between them.
#pragma once

#include <memory>
#include <utility>

#include "base/contains.h"
#include "custody/custody.h"
#include "schema/message.h"

namespace harborline::custody {

class Regions {
 public:
  struct Posted {
    int from = 0;
    Letter letter;
  };

  struct Region {
    std::unique_ptr<Custody> custody;
    std::map<VehicleId, Bytes> held;
    State state;  // Committed. Table::kRound has the held dossiers.
    std::optional<Changes> pending;
  };

  explicit Regions(int count) : regions_(count) {
    for (int index = 0; index < count; ++index) take_over(index);
  }

  // A dossier's bytes stand for its flags.
  static Bytes merge(ByteView later, ByteView earlier) {
    Bytes merged(later.begin(), later.end());
    std::ranges::copy_if(earlier, std::back_inserter(merged),
                         [&](std::uint8_t flag) { return !contains(later, flag); });
    return merged;
  }

  static RegionId id(int index) { return static_cast<RegionId>(index); }
  int count() const { return static_cast<int>(regions_.size()); }
  Region& operator[](int index) { return regions_.at(index); }
  Custody& custody(int index) { return *regions_.at(index).custody; }

  // A new leader, which has only what is committed.
  void take_over(int index) {
    Region& region = regions_.at(index);
    region.custody = std::make_unique<Custody>(id(index), regions_.size(), merge);
    region.custody->restore(region.state, now);
    region.pending.reset();
    region.held.clear();
    for (const auto& [key, value] : region.state) {
      if (key.table == Table::kRound) region.held[VehicleId{key.id}] = value;
    }
  }

  bool wake(int index, VehicleId vehicle) { return keep(index, custody(index).wake(vehicle, true)); }
  void release(int index, VehicleId vehicle, int to) {
    custody(index).release(vehicle, regions_[index].held.extract(vehicle).mapped(), id(to), now);
  }
  void park(int index, VehicleId vehicle) {
    custody(index).park(vehicle, regions_[index].held.extract(vehicle).mapped(), now);
  }

  void prepare(int index) {
    Region& region = regions_.at(index);
    Changes& changes = region.pending.emplace();
    for (const auto& [key, value] : region.state) {
      if (key.table == Table::kRound) changes.push_back({key, std::nullopt});
    }
    for (const auto& [vehicle, dossier] : region.held)
      changes.push_back({{Table::kRound, raw(vehicle)}, dossier});
    region.custody->prepare_sync(changes);
  }
  // The pending commit reaches a majority, which its leader doesn't know yet.
  void store(int index) {
    Region& region = regions_.at(index);
    apply_changes(std::exchange(region.pending, std::nullopt).value_or(Changes{}), region.state);
  }
  void finish(int index) {
    store(index);
    custody(index).synced(now);
    collect(index);
  }
  void commit(int index) {
    prepare(index);
    finish(index);
  }

  void collect(int index) {
    for (Letter& letter : custody(index).take_letters()) post.push_back({index, std::move(letter)});
  }
  // Whether it gave its region a dossier.
  bool deliver(const Posted& posted) {
    const int to = raw(posted.letter.to);
    const bool received = keep(to, custody(to).receive(id(posted.from), posted.letter.body, now));
    collect(to);
    return received;
  }
  void deliver_all() {
    for (const Posted& posted : std::exchange(post, {})) deliver(posted);
  }
  void tick(Duration span) {
    now += span;
    for (int index = 0; index < count(); ++index) {
      custody(index).tick(now);
      collect(index);
    }
  }
  void run_rounds(int rounds) {
    for (; rounds > 0; --rounds) {
      tick(100ms);
      deliver_all();
      for (int index = 0; index < count(); ++index) commit(index);
      deliver_all();
    }
  }

  Instant now{1h};
  std::vector<Posted> post;

 private:
  bool keep(int index, std::optional<Received> received) {
    if (!received) return false;
    Bytes& held = regions_[index].held[received->vehicle];
    held = received->is_later ? merge(received->dossier, held) : merge(held, received->dossier);
    if (held.empty()) held = {0};  // A newcomer's.
    return true;
  }

  std::vector<Region> regions_;
};

}  // namespace harborline::custody
