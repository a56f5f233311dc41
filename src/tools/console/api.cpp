#include "console/api.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "admin/survey_text.h"
#include "admin/time_text.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/names.h"
#include "city/city_file.h"
#include "console/past.h"
#include "console/plain_text.h"

namespace harborline::console {
namespace {

// The page gets this many of the newest flags in each state. The command line lists them all.
constexpr std::size_t kMostFlagsListed = 2000;
constexpr std::size_t kMostVehiclesFound = 20;
constexpr const char* kJson = "application/json; charset=utf-8";

FlagEventKind decision_named(std::string_view name) {
  for (const auto kind : {FlagEventKind::kCleared, FlagEventKind::kHeld, FlagEventKind::kConfirmed}) {
    if (name_of(kind) == name) return kind;
  }
  throw Error("a decision is cleared, held or confirmed");
}

Json kept_in(const std::filesystem::path& archive) {
  return json_of(incidents::Archive(archive, incidents::Archive::kRead).extent());
}

}  // namespace

http::Response refusal(int status, std::string_view cause) {
  return {status, kJson, text_of({{"error", cause}})};
}

Api::Api(const cluster::Directory& directory, Offer offer)
    : watch_(directory),
      desk_(watch_.desk()),
      archive_(std::move(offer.archive)),
      owners_{{{"group", offer.owner}}} {
  if (!owners_.is_empty()) owners_.require_known(desk_);
  if (!archive_.empty()) kept_in(archive_);
}

http::Response Api::answer(const http::Request& request) try {
  if (watch_.is_shut_out()) return refusal(403, link::kShutOut);
  if (request.method == "GET" && request.path == "/api/standings")
    return {200, kJson, text_of(watch_.vehicles(owners_))};
  if (!owners_.is_empty())
    return refusal(403, "this address shows an owner's own vehicles, and nothing else");
  if (request.method == "GET" && request.path == "/api/audit") return audit();
  auto json = json_for(request);
  return json ? http::Response{200, kJson, std::move(*json)} : refusal(404, "there is no such request");
} catch (const std::exception& error) {
  return refusal(400, error.what());
}

std::optional<std::string> Api::json_for(const http::Request& request) {
  const auto given = [&](const char* name) {
    return request.query.contains(name) ? request.query.at(name) : "";
  };
  const std::string route = request.method + ' ' + request.path;
  if (route == "GET /api/city") return to_geojson(desk_.city());
  if (route == "GET /api/overview") return text_of(watch_.overview());
  if (route == "GET /api/scenes") return scenes(regions_in(given("regions")));
  if (route == "GET /api/archive") return text_of(archive_.empty() ? Json() : kept_in(archive_));
  if (route == "GET /api/past" && !archive_.empty())
    return moment_in(archive_, regions_in(given("regions")), admin::time_in(given("time"), "time"),
                     watch_.erasures());
  if (route == "GET /api/erased") return text_of(watch_.erasures().is_named_in(given("text")));
  if (route == "GET /api/flags") return text_of(flags());
  if (route == "GET /api/vehicles") return text_of(vehicles(given("search")));
  if (route == "GET /api/dossier") return text_of(dossier(given("vehicle")));
  if (route == "POST /api/decide") return text_of(decide(request.body));
  if (route != "GET /api/evidence") return std::nullopt;
  const auto [flag, clip] = desk_.evidence(given("flag"), *watch_.ledger());
  return text_of(Presenter(desk_).evidence(flag, clip));
}

std::set<RegionId> Api::regions_in(const std::string& list) {
  std::set<RegionId> regions;
  for (const absl::string_view word : absl::StrSplit(list, ',', absl::SkipEmpty())) {
    std::uint32_t index = 0;
    if (!absl::SimpleAtoi(word, &index) || index >= desk_.city().region_count())
      throw Error("no such region");
    regions.insert(static_cast<RegionId>(index));
  }
  return regions;
}

std::string Api::scenes(const std::set<RegionId>& regions) {
  Presenter presenter(desk_);
  std::string text = "[";
  for (const Watch::LiveScene& live : watch_.scenes(regions)) {
    text += fmt::format(R"({}{{"age":{:.3f},"scene":)", text.size() > 1 ? "," : "", seconds(live.age));
    presenter.append(live.record, text);
    text += '}';
  }
  return text + ']';
}

Json Api::flags() {
  const auto ledger = watch_.ledger();
  std::map<FlagState, std::size_t> seen;
  Json answer = Presenter(desk_).flags(
      *ledger, [&](const LedgerFlag& flag) { return ++seen[flag.state] <= kMostFlagsListed; });
  const std::size_t listed = answer["flags"].size();
  answer["unlisted"] = ledger->flags.size() - listed;
  answer["unnamed"] = std::ranges::count_if(ledger->flags, [&](const LedgerFlag& flag) {
    return vehicle_id(desk_.name_of(flag.record.vehicle)) != flag.record.vehicle;
  });
  return answer;
}

Json Api::dossier(const std::string& name) {
  if (watch_.erasures().covers(vehicle_id(name))) throw Error("that vehicle is erased");
  return Presenter(desk_).dossier(desk_.dossier(name));
}

Json Api::vehicles(const std::string& search) {
  const auto ledger = watch_.ledger();
  const auto vehicle_of = [](const LedgerFlag& flag) { return flag.record.vehicle; };
  if (contains(ledger->flags, vehicle_id(search), vehicle_of) &&
      !watch_.erasures().covers(vehicle_id(search)))
    desk_.learn_name(search);
  const std::string sought = folded(search);
  // The shortest are the nearest to what was typed.
  std::set<std::pair<std::size_t, std::string>> found;
  for (const auto& [vehicle, enrolment] : desk_.registry().all()) {
    const std::string plain = folded(enrolment.name);
    if (plain.find(sought) != std::string::npos) found.emplace(plain.size(), enrolment.name);
    if (found.size() > kMostVehiclesFound) found.erase(std::prev(found.end()));
  }
  Json names = Json::array();
  for (const auto& [size, name] : found) names.push_back(name);
  return names;
}

Json Api::decide(const std::string& body) {
  const auto is_shallow = [](int depth, auto, auto&) {
    return depth <= 2 ? true : throw Error("the decision is malformed");
  };
  const Json given = Json::parse(body, is_shallow);
  Decision decision{.kind = decision_named(given.at("decision").get<std::string>()),
                    .reason = given.at("reason").get<std::string>()};
  const Json seen = given.value("seen", Json::object());
  for (const std::string& flag : given.at("flags").get<std::vector<std::string>>())
    decision.flags.push_back({flag, firmness_named(seen.value(flag, "held"))});
  const std::vector<Outcome> outcomes = console::decide(desk_, decision);
  watch_.refresh_ledger();
  return outcomes_of(decision.kind, outcomes);
}

http::Response Api::audit() {
  watch_.refresh_ledger();
  desk_.client().require_accepted();
  Ledger ledger = *watch_.ledger();
  desk_.add_accesses(ledger);
  const Json audit = Presenter(desk_).audit(ledger);
  http::Response response{200, "text/csv; charset=utf-8", audit_csv(audit)};
  if (const auto silent = audit["silent_regions"].get<std::vector<std::string>>(); !silent.empty())
    response.headers["Harborline-Silent-Regions"] = admin::some_of(silent);
  return response;
}

}  // namespace harborline::console
