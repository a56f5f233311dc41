#include "console/server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <httplib.h>
#include <sodium.h>

#include "base/error.h"
#include "base/file.h"
#include "city/city_file.h"
#include "console/plain_text.h"
#include "console/watch.h"

namespace harborline::console {
namespace {

using httplib::Request;
using httplib::Response;

// A browser keeps up to six connections open, and each holds a thread.
constexpr std::size_t kThreads = 48;
constexpr std::size_t kMaxRequestBytes = 16 << 10;
constexpr std::size_t kMaxLeafletBytes = 16 << 20;
// The page lists this many open flags, and as many cleared ones. The command line lists them all.
constexpr std::size_t kMostFlagsListed = 500;
// With a parameter, the library doesn't compress it, which costs more than it saves on loopback.
constexpr const char* kJson = "application/json; charset=utf-8";

std::map<std::string, std::string> page_files() {
  std::map<std::string, std::string> files{
#include "page_files.inc"
  };
  for (const char* name : {"leaflet.min.js", "leaflet.css"}) {
    try {
      files[name] =
          InputFile(std::filesystem::path(HARBORLINE_LEAFLET_DIR) / name).read_all(kMaxLeafletBytes);
    } catch (const Error& error) {
      throw Error("{}. Install the package libjs-leaflet", error.what());
    }
  }
  return files;
}

void add_page(httplib::Server& server) {
  server.Get(R"(/([a-z_.]*))", [files = page_files()](const Request& request, Response& response) {
    static const std::map<std::filesystem::path, const char*> kTypes{
        {".html", "text/html; charset=utf-8"},
        {".css", "text/css; charset=utf-8"},
        {".js", "text/javascript; charset=utf-8"},
        {".svg", "image/svg+xml"}};
    const auto file = files.find(request.path == "/" ? "index.html" : request.matches.str(1));
    if (file == files.end()) {
      response.status = 404;
      return;
    }
    response.set_content(file->second, kTypes.at(std::filesystem::path(file->first).extension()));
  });
}

void refuse(Response& response, int status, std::string_view cause) {
  response.status = status;
  response.set_content(text_of({{"error", cause}}), kJson);
}

class Api {
 public:
  explicit Api(const cluster::Directory& directory) : watch_(directory), desk_(watch_.desk()) {
    std::string bytes(24, '\0');
    randombytes_buf(bytes.data(), bytes.size());
    secret_ = absl::BytesToHexString(bytes);
  }

  const std::string& secret() const { return secret_; }

  void add_to(httplib::Server& server) {
    server.Get("/api/city", guarded([this](const Request&) { return to_geojson(desk_.city()); }));
    server.Get("/api/overview", guarded([this](const Request&) { return text_of(watch_.overview()); }));
    server.Get("/api/scenes", guarded([this](const Request& request) { return scenes(request); }));
    server.Get("/api/flags", guarded([this](const Request&) { return flags(); }));
    server.Get("/api/evidence", guarded([this](const Request& request) { return evidence(request); }));
    server.Get("/api/dossier", guarded([this](const Request& request) { return dossier(request); }));
    server.Get("/api/audit",
               guarded([this](const Request&) { return audit_csv(presenter().audit(*watch_.ledger())); },
                       "text/csv; charset=utf-8"));
    server.Post("/api/clear", guarded([this](const Request& request) { return clear(request); }));
  }

 private:
  // A header and no cookie, so another site's page can't act in the operator's name.
  httplib::Server::Handler guarded(std::function<std::string(const Request&)> answer,
                                   const char* type = kJson) const {
    return [expected = "Bearer " + secret_, answer = std::move(answer), type](const Request& request,
                                                                              Response& response) {
      const std::string given = request.get_header_value("Authorization");
      if (given.size() != expected.size() ||
          sodium_memcmp(given.data(), expected.data(), given.size()) != 0) {
        return refuse(response, 401, "open the address that `harborline console` printed");
      }
      try {
        response.set_content(answer(request), type);
      } catch (const std::exception& error) {
        refuse(response, 400, error.what());
      }
    };
  }

  Presenter presenter() { return {desk_.city(), desk_.registry()}; }

  std::string scenes(const Request& request) {
    std::set<RegionId> regions;
    const std::string list = request.get_param_value("regions");
    for (const absl::string_view word : absl::StrSplit(list, ',', absl::SkipEmpty())) {
      std::uint32_t index = 0;
      if (!absl::SimpleAtoi(word, &index) || index >= desk_.city().region_count())
        throw Error("no such region");
      regions.insert(static_cast<RegionId>(index));
    }
    const std::vector<Watch::LiveScene> found = watch_.scenes(regions);
    Presenter shown = presenter();
    std::string text = "[";
    for (const Watch::LiveScene& live : found) {
      text += fmt::format(R"({}{{"age":{:.3f},"scene":)", text.size() > 1 ? "," : "", seconds(live.age));
      shown.append(live.record, text);
      text += '}';
    }
    return text + ']';
  }

  std::string flags() {
    std::size_t open = 0;
    std::size_t cleared = 0;
    return text_of(presenter().flags(*watch_.ledger(), [&](const LedgerFlag& flag) {
      return ++(flag.clearance ? cleared : open) <= kMostFlagsListed;
    }));
  }

  std::string evidence(const Request& request) {
    const auto [flag, clip] = desk_.evidence(request.get_param_value("flag"), *watch_.ledger());
    return text_of(presenter().evidence(flag, clip));
  }

  std::string dossier(const Request& request) {
    return text_of(presenter().dossier(desk_.dossier(request.get_param_value("vehicle"))));
  }

  std::string clear(const Request& request) {
    const HeldDossier held = desk_.clear(request.get_param_value("flag"), request.body);
    watch_.refresh_ledger();
    return text_of(presenter().dossier(held));
  }

  Watch watch_;
  Desk& desk_;
  std::string secret_;
};

void configure(httplib::Server& server) {
  server.new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server.set_payload_max_length(kMaxRequestBytes);
  server.set_tcp_nodelay(true);
  server.set_keep_alive_max_count(1000);
  // The library's default would let a second console share the port, and get half of the requests.
  server.set_socket_options([](socket_t socket) {
    const int yes = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  });
  server.set_default_headers(
      {{"Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Cache-Control", "no-store"}});
}

}  // namespace

void serve(const cluster::Directory& directory, const Listening& listening,
           const std::function<void(const std::string& url)>& on_ready) {
  Api api(directory);
  httplib::Server server;
  configure(server);
  add_page(server);
  api.add_to(server);
  const std::string& address = listening.address;
  const int port = listening.port == 0                            ? server.bind_to_any_port(address)
                   : server.bind_to_port(address, listening.port) ? listening.port
                                                                  : -1;
  if (port < 0)
    throw Error("can't listen on {} port {}. Choose another with --port", address, listening.port);
  // A browser keeps the fragment to itself, so the secret is in no request line or log.
  on_ready(fmt::format("http://{}:{}/#{}",
                       address.find(':') == std::string::npos ? address : '[' + address + ']', port,
                       api.secret()));
  server.listen_after_bind();
}

}  // namespace harborline::console
