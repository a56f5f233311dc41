// Of the acts about one subject that a cluster has been told of, the latest rules, however it came to know
// them.
#include "admin/enrolment.h"
#include "admin/erasure.h"
#include "admin/operators.h"
#include "binding/bind.h"
#include "cluster/revocations.h"
#include "tests/backup/deployed.h"

namespace harborline::backup {
namespace {

constexpr std::array kVehicles{"the-mayors-car", "the-night-bus"};
constexpr const char* kOperator = "omar";

enum class Kind : std::uint8_t { kRekey, kRevoke, kErase, kHire, kDismiss, kBind, kWithdraw };

struct Deed {
  Kind kind{};
  std::string subject;
  wire::PublicKey key{};
  geonet::CertificateId pseudonym{};
};

// Places in the list of all deeds.
using Known = std::set<std::size_t>;

struct BindingsFile {
  roster::BindingList list;
  Known known;
};

class ActsSurvive : public Seeded {
 protected:
  void step(bool with_repairs) {
    const std::string vehicle = any_of(kVehicles);
    std::vector<std::pair<const char*, std::function<void()>>> steps{
        {"rekey", [&] { rekey(vehicle); }},
        {"rekey", [&] { rekey(vehicle); }},
        {"revoke", [&] { revoke(vehicle); }},
        {"revoke in a stale directory", [&] { revoke_elsewhere(vehicle); }},
        {"erase", [&] { erase(vehicle); }},
        {"hire or dismiss", [&] { hire_or_dismiss(); }},
        {"bind", [&] { bind_new(); }},
        {"withdraw", [&] { withdraw(); }},
        {"withdraw", [&] { withdraw(); }},
        {"back up", [&] { backups_.emplace_back(site_.back_up(), known_); }},
        {"restore", [&] { restore(vehicle); }},
        {"restore", [&] { restore(vehicle); }},
        {"hear an old file", [&] { hear(any_of(files_)); }},
        {"hear an old file", [&] { hear(any_of(files_)); }},
        {"hear an old file", [&] { hear(any_of(files_)); }}};
    if (with_repairs) {
      steps.insert(steps.end(), 3, {"give a make", [&] { give_make(vehicle); }});
      steps.insert(steps.end(), 2, {"withdraw any that was ever bound", [&] { withdraw_any(); }});
      steps.emplace_back("lose acts and repeat them", [&] { lose_and_repeat(vehicle); });
    }
    if (GetParam() >= 24) steps.emplace_back("upgrade", [&] { upgrade(); });
    const auto [name, take] = any_of(steps);
    story_ += fmt::format("{} ({}), ", name, vehicle);
    take();
    files_.emplace_back(site_.file(), known_);
  }

  void SetUp() override {
    admin::enrol(site_.directory(), {{.name = kVehicles[0]}, {.name = kVehicles[1]}, {.name = "tram"}},
                 site_.path("keys"));
    for (int count = 0; count < 3; ++count) bind_new();
    hire_or_dismiss();
    backups_.emplace_back(site_.back_up(), known_);
    files_.emplace_back(site_.file(), known_);
  }

  void check() {
    SCOPED_TRACE(story_);
    const cluster::ClusterFile file = site_.file();
    for (const char* vehicle : kVehicles) check_vehicle(file, vehicle);
    for (std::size_t index = 0; index < deeds_.size(); ++index) {
      const Deed& deed = deeds_[index];
      if (deed.kind == Kind::kWithdraw && known_.contains(index))
        check_withdrawn(*file.cluster, deed.pseudonym);
      if (deed.kind != Kind::kHire) continue;
      const bool is_dismissed = latest(kOperator, {Kind::kDismiss}) > index;
      if (is_dismissed || index >= first_sure_) {
        EXPECT_EQ(file.cluster->operator_with(deed.key) == nullptr, is_dismissed);
      }
    }
  }

 private:
  void note(Deed deed) {
    known_.insert(deeds_.size());
    deeds_.push_back(std::move(deed));
  }
  std::optional<std::size_t> latest(const std::string& subject, const std::set<Kind>& kinds) const {
    std::optional<std::size_t> found;
    for (const std::size_t index : known_) {
      if (deeds_[index].subject == subject && kinds.contains(deeds_[index].kind)) found = index;
    }
    return found;
  }

  void upgrade() {
    site_.publish([](auto& next) { next.draft().format = cluster::kFormatOfSigners; });
  }
  void rekey(const std::string& vehicle) {
    const auto issued =
        admin::rekey(site_.directory(), {{.name = vehicle, .group = "", .make = ""}}, site_.path("keys"))
            .issued;
    makes_.erase(vehicle);
    note({Kind::kRekey, vehicle, wire::read_credentials(issued.front().file).certificate.key});
  }
  void give_make(const std::string& vehicle) {
    if (site_.file().cluster->has_no_key(vehicle_id(vehicle))) rekey(vehicle);
    makes_[vehicle] = fmt::format("make-{}", files_.size());
    admin::enrol(site_.directory(), {{.name = vehicle, .make = makes_[vehicle]}}, site_.path("keys"));
  }
  // The old file then has nothing to tell, so it must cost no pseudonym and bring no name.
  void lose_and_repeat(const std::string& vehicle) {
    bind_new();
    const geonet::CertificateId stolen = deeds_.back().pseudonym;
    const auto act = [&, dismisses = below(2) == 0] {
      revoke(vehicle);
      bind(Kind::kWithdraw, stolen);
      if (dismisses && site_.file().cluster->key_of_operator(kOperator) != wire::PublicKey{})
        hire_or_dismiss();
    };
    const Backup backup = site_.back_up();
    const Known in_backup = known_;
    act();
    const std::pair old{site_.file(), known_};
    site_.keep_only_the_authority();
    site_.restore(backup, {});
    noted_ = known_ = in_backup;
    act();
    bind_new();
    const BindingsFile in_use = written_.back();
    const geonet::CertificateId fresh = deeds_.back().pseudonym;
    erase(any_of(kVehicles));
    hear(old);
    EXPECT_FALSE(site_.file().cluster->has_erased_name) << story_;
    EXPECT_TRUE(has_weight(in_use, *site_.file().cluster, fresh)) << story_;
  }
  void revoke(const std::string& vehicle) {
    site_.publish([&](auto& next) { admin::revoke_vehicle(next, vehicle, admin::Risk::kAccept); });
    note({Kind::kRevoke, vehicle});
    EXPECT_FALSE(site_.file().cluster->has_erased_name);
  }
  void revoke_elsewhere(const std::string& vehicle) {
    const auto [file, known] = any_of(files_);
    cluster::Cluster stale = *file.cluster;
    stale.sole_keys[vehicle_id(vehicle)].reset();
    stale.history.push_back(
        {++stale.version, read_clocks().wall, "admin", cluster::kVehicleRevoked, vehicle});
    if (stale.version >= site_.file().edition.version) {
      first_sure_ = deeds_.size();
      makes_.clear();
    }
    hear({cluster::open_cluster(sign_cluster(stale, site_.directory().authority()), stale.authority), known});
    note({Kind::kRevoke, vehicle});
  }
  void erase(const std::string& vehicle) {
    site_.publish([&](auto& next) { admin::erase_name(next, vehicle, admin::Risk::kRefuse); });
    note({Kind::kErase, vehicle});
    EXPECT_FALSE(site_.file().cluster->has_erased_name);
  }
  void hire_or_dismiss() {
    if (site_.file().cluster->key_of_operator(kOperator) != wire::PublicKey{}) {
      site_.publish([](auto& next) { admin::revoke_operator(next, kOperator); });
      return note({Kind::kDismiss, kOperator});
    }
    const cluster::Directory home(site_.path(kOperator));
    admin::add_operator(site_.directory(), kOperator, cluster::Role::kViewer, home);
    note({Kind::kHire, kOperator, home.operator_key().secret.public_key()});
  }

  // False if the vehicle lost all its pseudonyms.
  bool bind(Kind kind, geonet::CertificateId pseudonym) {
    const WallTime expires =
        kind == Kind::kBind ? read_clocks().wall + 1h : WallTime{-1s * std::ssize(deeds_)};
    const auto bound = binding::bind(site_.directory(), {"list", {{"tram", pseudonym, expires}}},
                                     site_.path("keys"), admin::Risk::kAccept);
    note({.kind = kind, .pseudonym = pseudonym});
    write_bindings();
    return bound.unbound.empty();
  }
  void write_bindings() { written_.push_back({deployed(site_), known_}); }
  void bind_new() {
    const auto pseudonym = static_cast<geonet::CertificateId>(deeds_.size());
    if (!bind(Kind::kBind, pseudonym)) {
      EXPECT_TRUE(bind(Kind::kBind, pseudonym));
    }
    EXPECT_TRUE(has_weight(written_.back(), *site_.file().cluster, pseudonym));
  }
  void withdraw() {
    if (written_.back().list.bindings.empty()) return bind_new();
    bind(Kind::kWithdraw, any_of(written_.back().list.bindings).pseudonym);
  }
  void withdraw_any() {
    if (const BindingsFile file = any_of(written_); !file.list.bindings.empty()) {
      const geonet::CertificateId pseudonym = any_of(file.list.bindings).pseudonym;
      bind(Kind::kWithdraw, pseudonym);
      EXPECT_FALSE(has_weight(file, *site_.file().cluster, pseudonym)) << story_;
    }
  }

  void hear(const std::pair<cluster::ClusterFile, Known>& old) {
    site_.directory().keep(old.first);
    known_.insert(old.second.begin(), old.second.end());
    write_bindings();
  }
  void restore(const std::string& vehicle) {
    if (below(4) > 0) {
      site_.keep_only_the_authority();
      known_.clear();
    }
    const auto [backup, in_backup] = any_of(backups_);
    known_.insert(in_backup.begin(), in_backup.end());
    Site::Options options;
    if (const auto [file, in_file] = any_of(files_); below(3) == 0) {
      options.given = file;
      known_.insert(in_file.begin(), in_file.end());
    }
    first_sure_ = deeds_.size();
    makes_.clear();
    if (below(4) == 0) {
      options.erased = {vehicle};
      note({Kind::kErase, vehicle});
    }
    site_.restore(backup, options);
    known_.merge(noted_);
    noted_ = known_;
    write_bindings();
  }

  static bool has_weight(const BindingsFile& file, const cluster::Cluster& cluster,
                         geonet::CertificateId pseudonym) {
    return backup::has_weight(file.list, cluster, pseudonym);
  }
  void check_withdrawn(const cluster::Cluster& cluster, geonet::CertificateId pseudonym) const {
    for (const BindingsFile& file : written_)
      EXPECT_FALSE(std::ranges::includes(known_, file.known) && has_weight(file, cluster, pseudonym));
  }
  void check_vehicle(const cluster::ClusterFile& file, const std::string& vehicle) const {
    const auto ruling = latest(vehicle, {Kind::kRekey, Kind::kRevoke, Kind::kErase});
    EXPECT_EQ(file.cluster->is_revoked(vehicle_id(vehicle), {1}), ruling.has_value()) << vehicle;
    for (std::size_t index = 0; index < deeds_.size(); ++index) {
      if (!ruling || deeds_[index].subject != vehicle || deeds_[index].kind != Kind::kRekey) continue;
      EXPECT_EQ(file.cluster->is_revoked(vehicle_id(vehicle), deeds_[index].key), index != ruling) << vehicle;
    }
    if (const auto listed = file.cluster->vehicles.find(vehicle_id(vehicle));
        listed && makes_.contains(vehicle)) {
      EXPECT_EQ(listed->make, makes_.at(vehicle));
    }
    const bool is_erased = latest(vehicle, {Kind::kErase}) > latest(vehicle, {Kind::kRekey});
    EXPECT_EQ(erased_in(*file.cluster).contains(vehicle_id(vehicle)), is_erased) << vehicle;
    const bool is_named = has_text(file, vehicle);
    EXPECT_TRUE(!is_erased || !is_named || file.cluster->has_erased_name) << vehicle;
    EXPECT_FALSE(is_erased && is_named && begins_in_newest_) << vehicle;
  }

  // The first twelve seeds stay in format 5, the next begin in the newest, and the last six may upgrade.
  bool begins_in_newest_ = GetParam() / 12 == 1;
  Site site_{admin::local_nodes(1, std::nullopt), begins_in_newest_ ? spoken_formats().newest : kFirstFormat};
  std::string story_;
  std::vector<Deed> deeds_;
  std::map<std::string, std::string> makes_;  // Those given since `first_sure_`.
  Known known_;
  Known noted_;                 // Beside the backup.
  std::size_t first_sure_ = 0;  // A restore, or a rival that rules, may lose an earlier hiring.
  std::vector<std::pair<Backup, Known>> backups_;
  std::vector<std::pair<cluster::ClusterFile, Known>> files_;
  std::vector<BindingsFile> written_;
};

TEST_P(ActsSurvive, EveryMergeAndRestoreAndUndoNoLaterOne) {
  for (int count = 0; count < 30 && !HasFailure(); ++count) {
    step(false);
    check();
  }
}

TEST_P(ActsSurvive, AndSoDoTheRepairsThatFollowARestore) {
  for (int count = 0; count < 30 && !HasFailure(); ++count) {
    step(true);
    check();
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, ActsSurvive, testing::Range(0, 30));

}  // namespace
}  // namespace harborline::backup
