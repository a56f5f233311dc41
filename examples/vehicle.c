/* Reports one cyclist from a place, and prints the scene that comes back. */
#include <harborline/client.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static int fail(const char* cause) {
  fprintf(stderr, "%s\n", cause);
  return 1;
}

int main(int argc, char** argv) {
  if (argc != 4) return fail("usage: vehicle CREDENTIALS LAT LON");
  struct hl_client* client = hl_open(argv[1]);
  if (client == NULL) return fail(hl_error());

  struct hl_detection cyclist = hl_default_detection();
  cyclist.kind = HL_CYCLIST;
  cyclist.east = 12;
  cyclist.north = 3;

  struct timespec now;
  timespec_get(&now, TIME_UTC);
  struct hl_report report = hl_default_report();
  report.time = (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
  report.lat = atof(argv[2]);
  report.lon = atof(argv[3]);
  report.objects = &cyclist;
  report.object_count = 1;
  if (!hl_submit(client, &report)) return fail(hl_error());

  const struct hl_scene* scene = hl_read(client, 1.0);
  if (scene == NULL) return fail(hl_refusal(client) != NULL ? hl_refusal(client) : "no answer");
  printf("%s: %zu objects%s\n", scene->segment, scene->object_count, hl_stale(scene) ? ", stale" : "");
  hl_free(scene);
  hl_close(client);
  return 0;
}
