// No moment is common to all regions, and none is needed: no record ties one vehicle to another. So each
// vehicle is taken as it was at a moment of its own, which is when its dossier was read.
#include "backup/gathering.h"

#include "admin/side_by_side.h"
#include "base/error.h"
#include "region/holdings.h"
#include "schema/message.h"

namespace harborline::backup {
namespace {

using Part = host::AskRecords::Part;

// Questions under way. More ends a backup sooner over long links, and loads the operator's own link more.
constexpr std::size_t kAtOnce = 32;

template <class Message>
Message parsed(const Key& key, ByteView value) {
  std::optional<Message> message = schema::parse<Message>(value);
  if (!message) throw Error("a custody record of vehicle {:016x} can't be read", key.id);
  return std::move(*message);
}

class Gatherer {
 public:
  Gatherer(Source& source, std::size_t region_count) : source_(source), archives_(region_count) {}

  // If the archives say the same of a vehicle before and after its dossier is read, they match that dossier.
  void gather(Backup& backup) {
    in_each_region([this](RegionId region) { read_archive(region, 0, UINT64_MAX); });
    in_each_region([this](RegionId region) { read_dossiers(region); });
    std::vector<VehicleId> missed;
    for (const auto& [vehicle, copy] : copies_) {
      if (copy.dossier.empty()) missed.push_back(vehicle);
    }
    ask_holders(missed);
    for (auto changed = update_archives(std::nullopt); !changed.empty(); changed = update_archives(changed))
      ask_holders({changed.begin(), changed.end()});

    for (auto& [vehicle, copy] : copies_) {
      if (!copy.dossier.empty()) backup.dossiers.emplace_back(vehicle, std::move(copy.dossier));
    }
    for (const State& archive : archives_) backup.archives.emplace_back(archive.begin(), archive.end());
  }

 private:
  struct Copy {
    custody::Hop hop = 0;
    Bytes dossier;
  };

  void in_each_region(const std::function<void(RegionId)>& job) {
    admin::side_by_side(archives_.size(), kAtOnce,
                        [&](std::size_t index) { job(static_cast<RegionId>(index)); });
  }

  void read_archive(RegionId region, std::uint64_t first, std::uint64_t last) {
    State& archive = archives_[raw(region)];
    std::erase_if(archive,
                  [=](const auto& entry) { return first <= entry.first.id && entry.first.id <= last; });
    for (auto& entry : source_.entries({region, Part::kArchive, first, last}))
      archive.insert(std::move(entry));
  }

  // A dossier that moves meanwhile may be met twice, or never. But its home always lists it.
  void read_dossiers(RegionId region) {
    const Entries entries = source_.entries({region, Part::kDossiers});
    const std::scoped_lock lock(mutex_);
    custody::Hop hop = 0;
    for (const auto& [key, value] : entries) {
      Copy& copy = copies_[VehicleId{key.id}];
      if (key.table == Table::kResident) hop = parsed<custody::pb::Holding>(key, value).hop();
      if (key.table == Table::kDossier) add(hop, value, copy);
      if (key.table != Table::kParked) continue;
      const auto home = parsed<custody::pb::Home>(key, value);
      add(home.hop(), schema::bytes_in(home.dossier()), copy);
    }
  }

  static void add(custody::Hop hop, ByteView dossier, Copy& copy) {
    if (copy.dossier.empty()) {
      copy = {hop, {dossier.begin(), dossier.end()}};
    } else if (hop > copy.hop) {
      copy = {hop, region::merge_copies(dossier, copy.dossier)};
    } else {
      copy.dossier = region::merge_copies(copy.dossier, dossier);
    }
  }

  void ask_holders(const std::vector<VehicleId>& vehicles) {
    admin::side_by_side(vehicles.size(), kAtOnce, [&](std::size_t index) {
      Bytes dossier = source_.dossier(vehicles[index]);
      const std::scoped_lock lock(mutex_);
      copies_[vehicles[index]].dossier = std::move(dossier);
    });
  }

  // Reads again what has changed of these vehicles, or of any, and returns whose that was.
  std::set<VehicleId> update_archives(const std::optional<std::set<VehicleId>>& only) {
    std::set<VehicleId> changed;
    in_each_region([&](RegionId region) {
      const Entries keys = source_.entries({region, Part::kArchiveKeys});
      const State& archive = archives_[raw(region)];
      Entries differing;
      std::ranges::set_symmetric_difference(archive, State(keys.begin(), keys.end()),
                                            std::back_inserter(differing), archive.value_comp());
      std::set<VehicleId> here;
      for (const auto& [key, value] : differing) {
        if (key.table != Table::kAccess && (!only || only->contains(VehicleId{key.id})))
          here.insert(VehicleId{key.id});
      }
      for (const VehicleId vehicle : here) read_archive(region, raw(vehicle), raw(vehicle));
      const std::scoped_lock lock(mutex_);
      changed.merge(here);
    });
    return changed;
  }

  Source& source_;
  std::vector<State> archives_;
  std::mutex mutex_;
  std::map<VehicleId, Copy> copies_;
};

}  // namespace

void gather(Source& source, std::size_t region_count, Backup& backup) {
  Gatherer(source, region_count).gather(backup);
}

}  // namespace harborline::backup
